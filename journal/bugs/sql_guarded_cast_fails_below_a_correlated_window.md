# A guarded cast fails below a correlated subquery's window or groups

**How it showed.** `(SELECT COUNT(*) FROM u WHERE j = k AND CAST(v AS BIGINT) > 5 GROUP BY j)` fails on rows of `u` that are nobody's partner, and so
does a `LATERAL` with a window. The query gets the cast's usual error, and never a wrong answer.

**Found by** the work on [the plan for each outer row](sql_guarded_cast_fails_below_a_correlated_total.md).

**Cause.** That plan served only totals, and groups that `IN`, `EXISTS`, `ANY` or `ALL` test.

**Fix.** It now serves any `GROUP BY` without grouping sets, and windows, which it partitions by the outer row's number. A left join keeps one row of
nulls for an outer row whose results all fail its condition.

**Test.** The script, which compares each answer with that of `TRY_CAST`.

**Cost.** A query that succeeded in its first or second plan is planned as before. Only a subquery's uppermost aggregate or window is computed for each
outer row, and none inside another correlated subquery, whose rows cannot be numbered. There the cast can still fail, and the reference advises `TRY_CAST`.
