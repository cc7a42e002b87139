# A guarded cast of an outer column failed in a correlated subquery

**How it showed.** `k = 'x' OR EXISTS (SELECT 1 FROM u WHERE CAST(s AS BIGINT) = n)` failed on the strings of rows whose `k` is `x`.

**Found by** a review of [the fix for a join's keys](sql_guarded_cast_fails_as_a_join_key.md).

**Cause.** That fix copied no guard into a subquery. Below an aggregate, a guard that compares the two queries' rows was copied, but the subquery then
lacked the equalities that it needs to become a join.

**Fix.** The second plan copies the outer query's guards into the subquery's operands that read the outer row. An equality still counts as one if
earlier equalities guard its outer side, and below a total or a window no other guard mixes the two sides. [Two forms needed
a third plan](sql_guarded_cast_fails_below_a_correlated_total.md).

**Test.** The script, and `crates/sql/tests/sql/cases/subqueries.txt`.

**Cost.** None for a query that succeeds at once.
