# A replay brought an erased person back after changes that a removal's hash did not see

**How it showed.** A replay stored an erased person's events if `from` had changed before the erasure, if an input of an `as` had been
widened, or if `__time` had got another `from`.

**Found by** a review of [the fix for a new `from`](life_replay_after_new_from_brings_erased_back.md).

**Cause.** That fix listed what decides a column's value, and the list was incomplete. It also compared with the definition at the deletion,
but a stored row would have had its values from the one at the rejection.

**Fix.** Nothing is listed any more. While a table keeps rejected records, it keeps the definitions that read them in another way. A replay
reads the columns of each rule by the definition that rejected the record, and tests the rule on those values too. If the two answers
differ, the event is held back. A value that this definition could not read, such as a time in the wrong format, is taken from the first
later one that can. So mending a time's format holds nothing back, and neither does a change that leaves the answer as it was.

**Test.** The script, and `rejected_events_are_held_back_once_the_definition_that_rejected_them_has_been_forgotten`.

**Cost.** A table keeps up to 100 such definitions, or 4 MiB, in a new field of format 8. After a change and a removal, a replay decodes its
records again for each set of columns that the conditions read. The definitions from before `baton upgrade finish` are not known.
