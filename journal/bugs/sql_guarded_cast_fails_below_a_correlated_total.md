# A guarded cast fails in two forms of a correlated subquery (open)

**How it showed.** `(SELECT MAX(n) FROM u WHERE j = k AND CAST(v AS BIGINT) > 5)` fails on the strings of rows of `u` that no outer row has as a
partner. And `k IN (SELECT ...)` does not guard a cast in a later correlated subquery. The query gets the cast's usual error, and never a wrong
answer.

**Found by** the work on [the fix for casts of outer columns](sql_guarded_cast_fails_in_a_correlated_subquery.md).

**Cause.** The aggregate is computed once for all groups, before any outer row is known. A guard with a subquery would tie that to the query two
levels above it, and it could then not become a join.

**Why it stays.** Copying the guard makes a plan that is refused. The subquery would have to be joined with the outer rows first, and that has not
been built. `TRY_CAST` gives the answer.

**Test.** The script, which is expected to fail.

**Cost.** None.
