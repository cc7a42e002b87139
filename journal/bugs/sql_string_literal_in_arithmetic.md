# A string literal beside numbers was refused

**How it showed.** `'3.5' + 1`, which sql.md shows, failed on a cast. `'1' = ANY(ids)` was refused.

**Found by** the checks and reviews of the first fixes; which of them was not recorded.

**Cause.** The guard against overflow casts the string in a branch of a `CASE`, and DataFusion computes a constant's cast while it plans.
The refusal to compare an array's numbers with strings took in literals too.

**Fix.** The cast gets the string only if the guard holds. A literal is read as the array's type, as in `IN`.

**Test.** `crates/sql/tests/sql/cases/comparisons.txt`.

**Cost.** A larger expression. Not measured.
