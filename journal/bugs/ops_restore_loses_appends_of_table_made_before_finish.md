# A restore lost the appends of a table that was made before the finish

**How it showed.** Its line had no identity, so it came back empty.

**Found by** an independent test of the fixes for the restore.

**Cause.** An identity has the secret of `dedupe`, which such a table did not have yet.

**Fix.** It gets the commit's random number instead. If `dedupe` was added to it after the finish, repeats that are sent after the restore may reach another partition.

**Test.** The script of this name.

**Cost.** None.
