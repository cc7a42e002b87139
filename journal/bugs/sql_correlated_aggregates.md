# A correlated total lost its HAVING, or its row

**How it showed.** `(SELECT SUM(cost) ... HAVING COUNT(*) < 2)` ignored the `HAVING`, and `>= ALL (SELECT MIN(...))` was true over no input.

**Found by** the search for bugs at 665e1bf.

**Cause.** A total has a row even over no input, and the group-by that replaces it has none. DataFusion makes up for that only in some places.

**Fix.** Subqueries become joins by rules of our own (`optimizer/decorrelate.rs`), in place of four of DataFusion's. A total is always left-joined.
Its `HAVING`, its columns and any comparison with them are computed after that join, where a missing row stands for the total of nothing.

**Test.** The script, `crates/sql/tests/sql/cases/subqueries.txt`, and the family `relational` of `scripts/check-queries`.

**Cost.** Not measured.
