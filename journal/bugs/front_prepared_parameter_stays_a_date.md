# A prepared statement cut its parameter to midnight after its column was widened

**How it showed.** After a `date` column became a `timestamp`, open connections of asyncpg and psycopg counted 24 rows for `at >= $1`, and new ones 12.

**Found by** a tester of the clients and of loads.

**Cause.** A statement kept the parameter types that were first inferred. Only its result's types were checked, and those had not changed.

**Fix.** A statement remembers for which definitions of the tables its types were inferred. If the client was not told them, they are inferred again when it
binds. After each run they are checked, and if they would now differ, the statement fails as it does for a changed result, so that the driver prepares it again.

**Test.** The script.

**Cost.** Each run of such a statement hashes the tables' revisions, and the first after any table's change is described again. Speed was not measured.
