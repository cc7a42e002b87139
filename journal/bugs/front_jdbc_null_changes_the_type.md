# A null parameter changed a result's type

**How it showed.** `SUM(n) * COALESCE(?, 1)` was a long for a null and a double otherwise, so JDBC misread it, and a division lost
its fraction.

**Found by** the search for bugs at 665e1bf.

**Cause.** Every null was bound without its declared type.

**Fix.** `Parameter::Null` carries the type, for PostgreSQL's protocol and Druid's SQL. Nulls of text and of arrays stay without
one, and the check of described columns covers them.

**Test.** The script, `crates/cli/tests/clients/JdbcPrepared.java` and `crates/cli/tests/clients/postgres/prepared.py`.

**Cost.** A null of a type that does not fit its place is now an error, as a value of that type is.
