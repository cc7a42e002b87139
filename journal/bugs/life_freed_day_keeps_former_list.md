# A day that had lost its last leaf kept its former samples and summaries

**How it showed.** A rolled-up day was deleted and loaded again. It kept a sample although `keep.sample` was 0 by then, lacked one that was asked
for, and got a summary that had been dropped.

**Found by** a tester of the life of rows.

**Cause.** A list counted as outdated only if it lacked a declared summary.

**Fix.** It is outdated if its declared summaries or its densest sample differ from the table file's, or if it has tuning's choices without
`keep.tuned` (`days_with_outdated_list`). That also goes for an empty day within a leaf, which is then split.

**Test.** `testing/bugs/repro/life_freed_day_keeps_former_list.py`.

**Cost.** Leaves are split, and running roll-ups start again, after more kinds of change. Until `baton upgrade finish`, more late rows stay raw.
