# A guarded cast of an outer column failed in a subquery with an aggregate

**How it showed.** `k = 'x' OR (SELECT COUNT(*) FROM u WHERE u.n = t.n AND CAST(t.s AS BIGINT) > 1) = 1` failed on strings of rows that the
conditions exclude. So did an `EXISTS` with a `GROUP BY`. The query got the cast's usual error, and never a wrong answer.

**Found by** a review of [the fix for casts of outer columns](sql_guarded_cast_fails_in_a_correlated_subquery.md).

**Cause.** `sql/src/optimizer/guards.rs` copies a guard that reads the subquery into the outer cast. `Detached::aggregate` in `detach.rs` refuses
that tie, so the first error was returned.

**Fix.** The third plan of [its sibling](sql_guarded_cast_fails_below_a_correlated_total.md) takes any tie.

**Test.** The script.

**Cost.** As for its sibling.
