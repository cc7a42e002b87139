# Rolled-up days keep both `5` and `5.0` in a column that 0.3.0 widened twice (open)

**How it showed.** As in [the bug that it is the rest of](upgrade_twice_widened_values_differ.md), in a table whose rolled-up days have a
summary that reads the column.

**Found by** a review of that fix.

**Cause.** The summary was built from the values as 0.3.0 read them.

**Why it stays.** Such a day has one cell for the long 5 and the string `'5'`, and no rows, so no fix can tell them apart. Reading only the
raw days anew would make them disagree with the rolled-up ones, and refusing those would lose the only copy of their data. So the whole column
keeps its values. `TRY_CAST(v AS DOUBLE)` gives one group. A column that
[a row filter reads](upgrade_finish_changes_values_under_row_filter.md) keeps them too.

**Test.** The script, which is expected to fail.

**Cost.** None.
