# The status advised a replay that is refused

**How it showed.** `baton status` named `baton table replay` for a table with a key.

**Found by** the independent search for bugs at 92073b48.

**Cause.** `replayable` counted the kept records of any table.

**Fix.** It is 0 for a table with a key.

**Test.** The script of this name.

**Cost.** None.
