# A link to a partition lost its field

**How it showed.** With `current -> day=2`, those rows had no `day`.

**Found by** an independent test of the fixes to the loads.

**Cause.** The first path to a file was kept.

**Fix.** The path is kept whose folders give all the fields. Paths that disagree are refused.

**Test.** The script of this name.

**Cost.** Not measured.
