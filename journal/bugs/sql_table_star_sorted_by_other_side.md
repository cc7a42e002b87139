# `ORDER BY` after a table's `.*` sorts by the other side of a `USING` (open)

**How it showed.** `SELECT w.* FROM t LEFT JOIN w USING (id) ORDER BY id NULLS LAST` puts rows of nulls among the others, since it sorts
by `t.id`. It came with the fix of [sql_merged_column_taken_from_outer_query](sql_merged_column_taken_from_outer_query.md), and no release had it.

**Cause.** `output_first` in `sql/src/input_names.rs` does not see the columns of `w.*`, and so takes the merged column.

**Open.** It should take the column of the table whose `.*` is selected. That has not been tried.

**Test.** `testing/bugs/repro/sql_table_star_sorted_by_other_side.py`, which is expected to fail.
