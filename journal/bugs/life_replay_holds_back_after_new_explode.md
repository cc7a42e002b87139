# After a change of `explode`, a replay held back events that no deletion covered

**How it showed.** The audit's table of shaped records lacked the rows of replayed records. They were still kept, so nothing was lost. It
came with the fix of [life_replay_after_new_from_brings_erased_back](life_replay_after_new_from_brings_erased_back.md).

**Found by** `testing/audit/run --short --upgrade-from`.

**Cause.** `explode` counted as a part of how every column is read, so after its change a deletion's whole condition was in doubt.

**Fix.** It counts only for a column whose path shares steps with the exploded one. The audit's deletions also name a column within the
array, so its model now says exactly which records are held back for that, and requires all others to be replayed.
[A later fix](life_replay_misses_earlier_or_indirect_reading.md) compares the deletion's answers instead of the paths.

**Test.** The script, and the audit.

**Cost.** None.
