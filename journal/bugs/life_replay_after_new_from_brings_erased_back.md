# A replay brought an erased person back once her column was read in another way

**How it showed.** A person with rejected events was erased. Her column then got another `from`, and a replay stored her events.

**Found by** a tester of the operator's tools.

**Cause.** A replay shapes records by the present definition, in which the deletion's condition saw other values.

**Fix.** A removal keeps a hash of how each of its columns was read: `from`, `format`, `as`, the columns that this reads, `explode` and
`key_value_lists`. While one differs, the events that the rest of the condition may cover are held back. Undoing the change makes it exact again.
A removal's interval still goes by the present `__time`, since a wrong format of that is a common reason for rejections.

**Test.** `testing/bugs/repro/life_replay_after_new_from_brings_erased_back.py`.

**Cost.** More events are held back. A removal has a new field, within format 8.
