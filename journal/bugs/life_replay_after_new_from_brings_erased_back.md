# A replay brought an erased person back once her column was read in another way

**How it showed.** A person with rejected events was erased. Her column then got another `from`, and a replay stored her events.

**Found by** a tester of the operator's tools.

**Cause.** A replay shapes records by the present definition, in which the deletion's condition saw other values.

**Fix.** At first a removal kept a hash of how each of its columns was read, and held events back while that differed. It missed some
changes, and [another fix](life_replay_misses_earlier_or_indirect_reading.md) has taken its place.

**Test.** `testing/bugs/repro/life_replay_after_new_from_brings_erased_back.py`.

**Cost.** More events are held back.
