# A restore could not repeat an erasure in a day that had closed since

**How it showed.** The erased rows were back, and the logged deletion was refused.

**Found by** an independent test of the fixes for the restore.

**Cause.** The table closed its days by the present date, before its earlier changes had been repeated.

**Fix.** A hold opens the days that are not rolled up yet, and none closes until its end.

**Test.** The script of this name.

**Cost.** After a hold, those days wait for `--expiry-undo` again before they are rolled up.
