# A NATURAL JOIN on inserted times was refused

**How it showed.** The join was refused for a constant `__time`, though `INSERT` had given all rows real times. No release had this.

**Found by** an independent test of SQL.

**Cause.** The check went by the column's `as`, which an `INSERT` ignores.

**Fix.** The check is undone, so [its bug](sql_natural_join_goes_by_an_added_time.md) is open again.

**Test.** Its cases are in `sql_natural_join_goes_by_an_added_time`.

**Cost.** That bug.
