# A day that was loaded right after its deletion kept its old summaries

**How it showed.** A rolled-up day was deleted and loaded again at once. Its rows were rolled up without a summary that the table declared.

**Found by** a tester of the life of rows.

**Cause.** Until its purge, the leaf's spans had that day, so it seemed to have rows.

**Fix.** A day that a pending purge may empty does not count as filled. If its list is outdated, its raw rows wait until the purge has told.

**Test.** `testing/bugs/repro/life_emptied_day_loses_declared_summary.py`.

**Cost.** Late rows in such days are rolled up one purge later.
