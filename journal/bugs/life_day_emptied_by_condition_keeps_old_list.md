# A day that a condition had emptied kept its old summaries

**How it showed.** A deletion with a condition took all cells of a leaf's middle day. Rows that were then loaded into it were rolled up without a
summary that the table declared.

**Found by** a review of [the fix for emptied days](emptied_day_is_never_rolled_up.md).

**Cause.** A purged leaf's spans came from the old spans and the deletions of whole days.

**Fix.** The job reads the days from [the cells that it has written](life_purged_leaf_forgets_empty_day.md).

**Test.** `testing/bugs/repro/life_day_emptied_by_condition_keeps_old_list.py`.

**Cost.** A leaf that has lost a day is copied once more in memory.
