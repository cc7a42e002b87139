# A condition outside a WITH query met the rows that it leaves out

**How it showed.** `WITH kept AS (... WHERE user_id NOT IN (...)) SELECT id FROM kept WHERE 100 / (id - 2) > 1` failed on the division, in a row that
`kept` does not have. With `IN` it failed only if `join_rewrites` was off.

**Found by** the independent search for bugs at 92073b48.

**Cause.** Guards held only within one clause.

**Fix.** It was first closed as no bug, since a window of time must reach the table below a view. But only the second, guarded plan needs to differ.
There a condition that may fail stays above a subquery or a view that has a join, a `HAVING` or a `QUALIFY`. The others, such as that window, still go
in.

**Test.** The script of this name, and `cases/guards.txt`.

**Cost.** Such a query runs twice.
