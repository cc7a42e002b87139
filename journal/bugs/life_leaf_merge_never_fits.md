# Leaves were chosen for a merge that could never fit a job

**How it showed.** The merge failed for ever, and the table never settled.

**Found by** the search for bugs at 665e1bf.

**Cause.** Merges across hours went by decoded bytes alone.

**Fix.** They also go by the memory that the cells take in a job.

**Test.** `testing/bugs/repro/life_leaf_merge_never_fits.py`.

**Cost.** Such leaves stay apart.
