# A guarded cast failed beside a subquery

**How it showed.** `k = 'x' OR CAST(s AS BIGINT) NOT IN (SELECT ...) OR CAST(s AS BIGINT) > 1` failed on the rows whose `k` is `x`. So did a cast
after a subquery in an outer join's `ON`.

**Found by** a review of [the fix for a join's keys](sql_guarded_cast_fails_as_a_join_key.md).

**Cause.** The copy of a guard had no guards itself, although its subquery is joined for all rows. In an outer join, the copies made a part with a
subquery read both sides, so the second plan was refused.

**Fix.** A guard with a subquery keeps its own guards. In an outer join, a part gets only the guards that it can have where it is computed.

**Test.** The script, and `crates/sql/tests/sql/cases/subqueries.txt`.

**Cost.** None for a query that succeeds at once. The second plan can double with each such guard, and if it is too large, the first error is
returned.
