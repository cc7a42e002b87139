# A number in an aggregate's ORDER BY stood for a column of the table

**How it showed.** `ARRAY_AGG(x ORDER BY 1, x)` went by `__time`.

**Found by** the independent search for bugs at 92073b48.

**Cause.** DataFusion reads that order as it reads a query's.

**Fix.** `sql/src/resolve/scopes.rs` marks the number as a constant, which it is in PostgreSQL. That happens after all rewrites, so it also
holds for a parameter and for `LATEST_BY(x, 1)`.

**Test.** The script of this name, and `cases/scopes.txt`.

**Cost.** Planning only. Not measured.
