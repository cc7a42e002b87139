# A condition did not guard a later cast above a scan

**How it showed.** `k = 'n' AND CAST(s AS BIGINT) > 2` failed on the other rows' strings in an outer join's `ON`, above a `LIMIT`, and
beside a subquery.

**Found by** the checks and reviews of the first fixes; which of them was not recorded.

**Cause.** The conditions kept their order, but DataFusion computes the right side of `AND` and `OR` for the whole batch unless few rows
need it.

**Fix.** In the finished plan, such a `WHERE`, `HAVING` or `ON` is written as a `CASE`.

**Test.** `crates/sql/tests/sql/cases/subqueries.txt`.

**Cost.** Not measured. A cast that is a join's key, or that a scan computes without its guard, [was fixed later](sql_guarded_cast_fails_as_a_join_key.md).
