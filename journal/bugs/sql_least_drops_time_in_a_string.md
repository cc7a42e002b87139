# `LEAST` and `GREATEST` ignored a time in a string

**How it showed.** `__time < LEAST('2024-03-02', NOW())` counted all rows, and `NULLIF` never found such a string equal to a time. Beside a
column, or beside JSON, the query failed.

**Found by** a tester of the clients.

**Cause.** DataFusion converts a literal argument of a function itself, and leaves no cast for us to rewrite. It made nanoseconds of the
string, and then did not compare them with the other argument's milliseconds.

**Fix.** `crates/sql/src/conversions.rs` casts a string literal or parameter to the type of a time or a JSON value beside it, in
`COALESCE` too.

**Test.** `testing/bugs/cases/sql_least_drops_time_in_a_string.yaml`, and `time.txt` and `nested.txt` in `crates/sql/tests/sql/cases`.

**Cost.** None.
