# An order by a grouped expression was refused

**How it showed.** `GROUP BY 1 ORDER BY UPPER(e.s)` asked for `e.s` among the keys, if an alias hid that column.

**Found by** an independent test of the fixes.

**Cause.** It came with `sql/src/rewrite/sort_keys.rs`, which selected the bare column.

**Fix.** It selects the whole key, unless that also reads an alias.

**Test.** The script of this name, and `cases/scopes.txt`.

**Cost.** None.
