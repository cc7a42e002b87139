# A guarded cast of an outer column fails in a correlated subquery (open)

**How it showed.** `k = 'x' OR EXISTS (SELECT 1 FROM u WHERE CAST(s AS BIGINT) = n)` failed on the strings of rows whose `k` is `x`. The query
gets the cast's usual error, and never a wrong answer.

**Found by** a review of [the fix for a join's keys](sql_guarded_cast_fails_as_a_join_key.md).

**Cause.** That fix copies no guard into a subquery. Below an aggregate, a guard that compares the two queries' rows is copied, but the
subquery then lacks the equalities that it needs to become a join.

**Why it stays.** Neither has been built. `TRY_CAST`, or a `CASE` around the cast, gives the answer.

**Test.** The script, which is expected to fail.

**Cost.** None.
