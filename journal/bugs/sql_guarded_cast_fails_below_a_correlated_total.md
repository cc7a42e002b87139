# A guarded cast failed in two forms of a correlated subquery

**How it showed.** `(SELECT MAX(n) FROM u WHERE j = k AND CAST(v AS BIGINT) > 5)` failed on the strings of rows of `u` that no outer row has as a
partner. So did `SUM(CAST(v AS BIGINT))`, and a division. And `k IN (SELECT ...)` did not guard a cast in a later correlated subquery. The query got
the cast's usual error, and never a wrong answer.

**Found by** the work on [the fix for casts of outer columns](sql_guarded_cast_fails_in_a_correlated_subquery.md).

**Cause.** The aggregate was computed once for all groups, before any outer row was known. A guard with a subquery would tie that to the query two
levels above it, and it could then not become a join.

**Fix.** A query with a correlated subquery that fails as invalid gets a third plan. `sql/src/optimizer/per_row.rs` numbers the outer rows, joins
them with their partners, and groups by the number. So any guard may tie the two. A guard with a subquery first becomes a column of the outer row.
Filtering the subquery by a second reading of the outer rows was turned down: it can give other rows, and then a wrong total.
[Further forms came later](sql_guarded_cast_fails_below_a_correlated_window.md).

**Test.** The script. A build that gave every query the third plan had no wrong answer in 3,000 queries of `scripts/check-queries`.

**Cost.** A query that succeeded is planned as before. One that really is invalid may run once more. The third plan holds every pair of an outer row
and a partner, and if that is too large the cast's error is returned.
