# A guarded cast fails below a correlated subquery's window or groups (open)

**How it showed.** `(SELECT COUNT(*) FROM u WHERE j = k AND CAST(v AS BIGINT) > 5 GROUP BY j)` fails on rows of `u` that are nobody's partner, and so
does a `LATERAL` with a window. The query gets the cast's usual error, and never a wrong answer.

**Found by** the work on [the plan for each outer row](sql_guarded_cast_fails_below_a_correlated_total.md).

**Cause.** That plan serves totals, and groups that `IN`, `EXISTS`, `ANY` or `ALL` test. It is not used inside another correlated subquery, whose rows
cannot be numbered.

**Why it stays.** It was not tried. Windows would be partitioned by the outer row's number, and a left join would need one row of nulls where
`HAVING` removes all groups. `TRY_CAST` gives the answer.

**Test.** The script, which is expected to fail.

**Cost.** None.
