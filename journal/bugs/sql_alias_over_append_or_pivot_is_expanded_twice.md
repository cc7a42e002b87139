# Over APPEND or PIVOT without an alias, HAVING wrote an alias out twice

**How it showed.** `SELECT cents / 100 AS cents FROM TABLE(APPEND(...)) GROUP BY 1 HAVING cents > 1` kept no group.

**Found by** an independent test of queries.

**Cause.** These relations too had columns without a table's name.

**Fix.** Every relation now has a name. See `joins_order_by_position_sorts_by_another_column`.

**Test.** The script of this name, and `cases/scopes.txt`.

**Cost.** Planning only. Not measured.
