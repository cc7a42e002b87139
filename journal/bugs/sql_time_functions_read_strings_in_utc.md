# Time functions read a string in UTC

**How it showed.** In New York, `DATE_TRUNC('day', '2024-03-02')` was 1 March. All functions that take a time did the same with a literal,
and with a parameter unless the plan was cached.

**Found by** a tester of the clients.

**Cause.** As in [`LEAST`](sql_least_drops_time_in_a_string.md), DataFusion converted the literal itself, and it knows no zone.

**Fix.** Such a string is cast wherever a function's definition takes a time, so it is read as in a comparison.

**Test.** `testing/bugs/repro/sql_time_functions_read_strings_in_utc.py` and `crates/sql/tests/sql/cases/time.txt`.

**Cost.** A spelling that only Arrow reads, such as a time with a zone's name, is now refused there too.
