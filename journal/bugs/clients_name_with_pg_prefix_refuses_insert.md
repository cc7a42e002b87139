# An alias with pg_ refused an INSERT

**How it showed.** `INSERT ... SELECT 16 AS pg_version` failed, since the fix of `writes_copy_of_information_schema_differs`.

**Found by** an independent test of the fixes for clients.

**Cause.** Whatever PostgreSQL's catalog would answer was refused.

**Fix.** Only a query that names `information_schema` is, since no other name has two meanings.

**Test.** The script of this name.

**Cost.** Not measured.
