# A subquery without an alias captured a reference to the outer row

**How it showed.** In `(SELECT AVG(cost) FROM (SELECT * FROM orders) WHERE user_id = orders.user_id)`, the condition was always true.

**Found by** the independent search for bugs at 92073b48.

**Cause.** The columns of such a subquery kept the names of the tables inside it.

**Fix.** Its private alias hides those names. See `joins_order_by_position_sorts_by_another_column`.

**Test.** The script of this name, and `cases/scopes.txt`.

**Cost.** `SELECT t.x FROM (SELECT x FROM t)` is now refused, as in PostgreSQL.
