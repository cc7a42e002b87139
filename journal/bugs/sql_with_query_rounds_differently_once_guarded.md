# Uses of a WITH query rounded differently in the guarded attempt

**How it showed.** A join of two uses on their sums found 11 of 20 groups, once a cast elsewhere in the query had failed in the first attempt.

**Found by** trying the leads that the fixes for 0.4.1 had left.

**Cause.** Only the first attempt kept conditions out of the copies, since a total that no use wants may fail, and the second was the last.

**Fix.** The guarded attempt keeps them out too. If it fails, a third lets them in. The test's control showed a second cause: on all servers, a costly
query shared a scan of at most 32 groups. A scan of groups that is used twice now has the documented limit there too.

**Test.** The script of this name.

**Cost.** A failing query of this kind may run three times. The third attempt still rounds each use by itself.
