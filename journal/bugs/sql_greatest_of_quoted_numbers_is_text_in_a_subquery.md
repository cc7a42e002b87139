# A subquery's GREATEST of numbers in quotes was used as a number

**How it showed.** `id + v` over `(SELECT GREATEST('2', '10') AS v)` added 2.

**Found by** an independent test of SQL.

**Cause.** [In place](sql_greatest_of_quoted_numbers_is_text.md), the arguments are cast when the result meets a number. A subquery is planned before its uses.

**Fix.** It is refused. [The rule](../literals.md) has the reasons.

**Test.** The case of this name.

**Cost.** None so far.
