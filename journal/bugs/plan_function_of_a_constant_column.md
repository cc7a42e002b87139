# A function of a constant column was computed for one row

**How it showed.** `SUM(cost * ROUND(rate, 1))` over a CTE with `2.04 AS rate` left out rows, or a scan panicked.

**Found by** the search for bugs at 665e1bf.

**Cause.** Pushdown put the constant into the call after constants had been folded. Given only scalars, some functions return an array of one row.

**Fix.** The broker folds such a call, so older nodes never get one. A node repeats a constant call's result for the batch, and checks the length of
every other result.

**Test.** The script, `crates/sql/tests/sql/cases/plans.txt`, and the family `relational` of `scripts/check-queries`.

**Cost.** None.
