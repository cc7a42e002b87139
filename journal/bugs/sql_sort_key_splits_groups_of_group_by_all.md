# A sort key split the groups of GROUP BY ALL

**How it showed.** `ORDER BY UPPER(e.s)` also grouped by `s`, if an alias hid that column.

**Found by** an independent test of the fixes.

**Cause.** It came with `sql/src/rewrite/sort_keys.rs`, which selects such a column under another name.

**Fix.** Nothing is added under `GROUP BY ALL`, as under `DISTINCT`.

**Test.** The script of this name.

**Cost.** None.
