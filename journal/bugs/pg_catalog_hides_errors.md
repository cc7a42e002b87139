# Queries of `pg_catalog` hid two errors

**How it showed.** Dividing by zero gave null, and a subquery of many rows gave its first.

**Found by** the checks and reviews of the first fixes; which of them was not recorded.

**Cause.** They run in SQLite, which does that.

**Fix.** Both fail, as in PostgreSQL.

**Test.** `crates/pg-catalog/tests/queries.txt`.

**Cost.** Such a subquery reads a second row. Not measured.
