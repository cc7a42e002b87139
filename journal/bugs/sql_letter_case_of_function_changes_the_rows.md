# The spelling of a repeated expression changed the rows

**How it showed.** `ORDER BY` and `HAVING` applied a selected expression twice if they repeated it in another case, with quotes or brackets,
or after a `*`.

**Found by** an independent test of queries.

**Cause.** Syntax trees were compared with their spelling, and positions were known only before a `*`.

**Fix.** Both compare them in one spelling. After a `*`, the key becomes the column's name.

**Test.** The script of this name, and `cases/scopes.txt`.

**Cost.** Planning only. Not measured.
