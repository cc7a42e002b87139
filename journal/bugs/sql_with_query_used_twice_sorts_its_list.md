# A WITH query that was used twice sorted its list

**How it showed.** `ROW_NUMBER() OVER ()` numbered the elements of an array by their values.

**Found by** an independent test of the fixes.

**Cause.** It came with the fix of `joins_with_query_differs_between_its_uses`, which knew only `ORDER BY` as a given order.

**Fix.** Rows that come from no table get no further keys, and a call without an order of its own follows that of an `UNNEST`.

**Test.** The script of this name, and `cases/copies.txt`.

**Cost.** Above an `UNNEST` of a table, the order of that table's rows is not settled for such a call.
