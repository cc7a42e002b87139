# A subquery's ORDER BY was dropped

**How it showed.** `SELECT * FROM (... ORDER BY x) LIMIT n`, which tools write around a user's query, gave any `n` rows.

**Found by** the checks and reviews of the first fixes; which of them was not recorded.

**Cause.** DataFusion drops a subquery's sort unless the subquery has a limit. The standard allows that, but users of PostgreSQL and DuckDB rely on
the order.

**Fix.** A sort is dropped only where its order cannot show: below a join, another sort, `DISTINCT`, or aggregates other than `ARRAY_AGG` and
`STRING_AGG`.

**Test.** `crates/sql/tests/sql/cases/plans.txt` and the family `relational` of `scripts/check-queries`.

**Cost.** Such queries now pay for the sort that they ask for.
