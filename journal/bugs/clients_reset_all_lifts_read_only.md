# RESET ALL made a read-only transaction writable

**How it showed.** `BEGIN READ ONLY; RESET ALL; DROP TABLE t` dropped the table.

**Found by** the independent search for bugs at 92073b48.

**Cause.** The access mode was a setting like any other.

**Fix.** Only `READ WRITE` before the first query or savepoint lifts it. `RESET`, `DISCARD` and a change of the default do not.

**Test.** The script of this name, and `test_a_transaction_stops_at_an_error_and_settings_follow_it` in
`cli/tests/clients/postgres/statements.py`.

**Cost.** Not measured.
