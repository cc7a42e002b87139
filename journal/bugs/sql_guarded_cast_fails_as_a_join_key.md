# A guarded cast failed as a join's key

**How it showed.** `t LEFT JOIN u ON k = 'n' AND CAST(s AS BIGINT) = n` failed on the strings of rows with another `k`. So did a guarded
division, and a cast that a scan could compute while its guard had a subquery.

**Found by** a review of [the fix for guards above a scan](sql_guard_before_cast_fails_in_the_broker.md).

**Cause.** The planner takes a condition apart. A key is computed for all rows of its side, and a part that a scan can check goes first.

**Fix.** A query that fails with such a plan is planned again, with each guard copied into the operands of what may fail
(`sql/src/optimizer/guards.rs`). The guard then holds wherever the expression is computed. `TRY_CAST` as the key was rejected, since it would
hide the error in a row that the guard lets through.

**Test.** The script, and `crates/sql/tests/sql/cases/subqueries.txt`.

**Cost.** None for a query that succeeds at once. One that fails, rightly or not, runs twice. The second plan may have fewer keys and read more
rows, and if it is too large, the first error is returned. Estimates get no second try. A cast of an outer column in a correlated
subquery [needed a fix of its own](sql_guarded_cast_fails_in_a_correlated_subquery.md).
