# A guarded cast of an outer column fails in a subquery with an aggregate (open)

**How it showed.** `k = 'x' OR (SELECT COUNT(*) FROM u WHERE u.n = t.n AND CAST(t.s AS BIGINT) > 1) = 1` fails on strings of rows that the
conditions exclude. So does an `EXISTS` with a `GROUP BY`. The query gets the cast's usual error, and never a wrong answer.

**Found by** a review of [the fix for casts of outer columns](sql_guarded_cast_fails_in_a_correlated_subquery.md).

**Cause.** This is read from the code, and has not been traced. `sql/src/optimizer/guards.rs` copies a guard that reads the subquery into the outer
cast. `Detached::aggregate` in `detach.rs` refuses that tie, so the first error is returned.

**Why it stays.** No fix has been tried, for lack of time. One could leave out the guards that read the subquery if the plan with all of them is
refused. Where the cast needs those, the subquery would have to be joined with the outer rows first, as for
[its sibling](sql_guarded_cast_fails_below_a_correlated_total.md). `TRY_CAST` gives the answer.

**Test.** The script, which is expected to fail.

**Cost.** None.
