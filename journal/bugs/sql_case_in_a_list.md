# A `CASE` in an `IN` list gave null

**How it showed.** `x IN (CASE 0 WHEN 0 THEN y END, ...)` was null.

**Found by** the checks and reviews of the first fixes; which of them was not recorded.

**Cause.** DataFusion takes an item for a constant if it gives one value for no rows.

**Fix.** An item that is not a constant becomes an equality of its own, which a scan can also check.

**Test.** `crates/sql/tests/sql/cases/comparisons.txt`.

**Cost.** None.
