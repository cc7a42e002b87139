# A table's .* was sorted by the other side's column

**How it showed.** `SELECT w.* FROM t LEFT JOIN w USING (id) ORDER BY id` sorted by `t.id`. It came with the planner's fixes, and
no release had it.

**Found by** the checks and reviews of the first fixes; which of them was not recorded.

**Cause.** The columns of `w.*` were not counted among those of the result, so the name was taken for the merged column.

**Fix.** They are counted for a name that is a whole key of `ORDER BY`. Inside an expression, or in `QUALIFY`, the name is the merged
column. A first version of this fix got that wrong, as did a selected `w.id` before it.

**Test.** `testing/bugs/cases/sql_table_star_sorted_by_other_side.yaml`.

**Cost.** None.
