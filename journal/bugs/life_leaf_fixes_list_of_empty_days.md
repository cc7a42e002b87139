# A leaf fixed the summaries of days that had no rows

**How it showed.** Rows loaded into an empty day were rolled up without a summary that had been declared before the load.

**Found by** the search for bugs at 665e1bf.

**Cause.** Every day from a leaf's first to its last keeps the leaf's list. Leaves were built from files with rows on distant days, and
merged over empty days.

**Fix.** No leaf reaches across a day without rows. The catalog's spans are too coarse to tell, so the job reads the times, rolls up the
first run of consecutive days, and leaves the rest raw for the next job (`server/src/roll_up.rs`). Leaves and their samples are merged only
within such a run. Leaves that an earlier release made stay as they are, and so do the lists of the days that they reach across. [Rows that come
into those days stay raw](life_old_leaf_fixes_list_of_empty_days.md).

**Test.** `testing/bugs/repro/life_leaf_fixes_list_of_empty_days.py`, and `no_leaf_is_merged_across_a_day_without_rows`.

**Cost.** A table with rows only on some days has a leaf for each run of days, and its raw file is rewritten once for each run. A roll-up of
several days reads the time column once more. Not measured.
