# A table's .* was sorted by the other side's column

**How it showed.** `SELECT w.* FROM t LEFT JOIN w USING (id) ORDER BY id` sorted by `t.id`. It came with the planner's fixes, and
no release had it.

**Cause.** The columns of `w.*` were not counted among those of the result, so the name was taken for the merged column.

**Fix.** They are counted.

**Test.** `testing/bugs/repro/sql_table_star_sorted_by_other_side.py`.

**Cost.** None.
