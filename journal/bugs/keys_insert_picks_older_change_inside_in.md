# An INSERT picked the older change inside IN

**How it showed.** `ROW_NUMBER() OVER (ORDER BY CAST(w AS TIMESTAMP) DESC)` inside `IN` or `EXISTS` ignored microseconds.

**Found by** an independent test of the repairs to keys.

**Cause.** The pass that orders by finer digits did not enter a filter's subqueries.

**Fix.** It does now.

**Test.** Its cases are in `keys_computed_time_drops_microseconds`.

**Cost.** None.
