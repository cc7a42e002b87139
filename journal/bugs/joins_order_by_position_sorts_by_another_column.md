# Over a subquery without an alias, a position sorted by another column

**How it showed.** `SELECT n AS orders, COUNT(*) AS n FROM (...) GROUP BY 1 ORDER BY 2` sorted by the first column.

**Found by** the independent search for bugs at 92073b48.

**Cause.** DataFusion tells an input from a column of the result only by its table's name, and such a subquery's computed columns had none.

**Fix.** `sql/src/resolve/scopes.rs` gives every relation without an alias a private one: subqueries, `VALUES`, `UNNEST`, `PIVOT`, `UNPIVOT`
and `APPEND`. All clauses then take the path of named tables. The name goes by the relation's place and not by a counter, so the copies of
an expression in two clauses stay equal. Mending each clause was turned down, since there are five.

**Test.** The script of this name, and `cases/scopes.txt`.

**Cost.** One more walk of the syntax tree when a query is planned. Not measured.
