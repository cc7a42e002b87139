# A leaf of an earlier release fixed the summaries of the empty days that it spans

**How it showed.** After an upgrade, rows that were loaded into such a day were rolled up without a declared summary.

**Found by** the checks and reviews of the first fixes; which of them was not recorded.

**Cause.** A leaf must lie in days with one list, so those days cannot get another.

**Fix.** A day in which no leaf's spans have rows stays raw while its list lacks a declared summary (`days_left_raw`).
A leaf has at most 16 spans, so its shortest gaps may be closed, and those days are as before.

**Test.** `testing/bugs/repro/life_old_leaf_fixes_list_of_empty_days.py`.

**Cost.** Such rows stay raw until [the leaf is split](emptied_day_is_never_rolled_up.md), as do later rows that share a span of a file with them.
