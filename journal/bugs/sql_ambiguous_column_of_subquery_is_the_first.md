# A name that a subquery has twice meant its first column

**How it showed.** A condition on `__time` above `SELECT *` of a join went by the first table's time.

**Found by** an independent test of queries.

**Cause.** The later columns get other names while a query is planned, so only one was found.

**Fix.** `sql/src/resolve/ambiguous.rs` marks the first one too, unless both are the same value. The name then finds nothing, and is refused
as ambiguous, also in a `NATURAL` join and where an outer query has it. A `*` gives the same columns as before.

**Test.** The script of this name, and `cases/scopes.txt`.

**Cost.** Such queries are now refused, as in PostgreSQL.
