# A restore replayed discarded events

**How it showed.** Events that `baton table replay --discard` had thrown away were stored by the repeat of a later replay, beside the load that stood in for them.

**Found by** an independent test of [the fix for replays](ops_restore_forgets_replays.md).

**Cause.** The log of changes had no line for a discard.

**Fix.** It has one. One function now names the ops that get a line, where two lists had to agree.

**Test.** The script of this name.

**Cost.** None.
