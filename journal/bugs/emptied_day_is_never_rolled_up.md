# Rows in a day that was emptied within a leaf were never rolled up

**How it showed.** The simulation's seed 1020113 never settled. A replacement had emptied the middle day of a leaf, a summary was declared, and
the day's new rows stayed raw.

**Found by** the checks and reviews of the first fixes; which of them was not recorded.

**Cause.** The purged leaf still reached across that day, and so fixed its list. A day whose list lacks a declared summary was left raw, and
nothing ever ended that. And if such a day lost its last leaf, it kept the old list, and its rows were rolled up without that summary.

**Fix.** When raw rows wait in such days, each leaf that reaches across them is split, samples included. A day that has lost its last leaf
gets the table's present list. This also ends the wait in the empty days of an earlier release's leaves. Rolling the rows up with the old
list would have been simpler, and would have lost the declared summary.

**Test.** `a_day_that_was_emptied_within_a_leaf_is_rolled_up_with_the_summaries_that_are_declared_since`.

**Cost.** A new kind of job, and a roll-up with several leaves, both from format 8 on. Running roll-ups start again when a day gets a new
list. The parts of a leaf are said to stand for equal shares of its rows. Not measured.
