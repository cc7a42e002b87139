# A failed transaction went on to drop a table

**How it showed.** A psql script that swaps a table dropped it, although the `CREATE TABLE` before had failed.

**Found by** the independent search for bugs at 92073b48.

**Cause.** A session had no state for a failed transaction.

**Fix.** `api/src/postgres/session/transaction.rs` has that state. After an error, only `ROLLBACK`, `ROLLBACK TO` and `COMMIT` are admitted,
as in PostgreSQL. Refusing only changes was turned down, since a skipped `SET` or `FETCH` makes later answers wrong too.

**Test.** The script of this name, and `test_a_transaction_stops_at_an_error_and_settings_follow_it` in
`cli/tests/clients/postgres/statements.py`.

**Cost.** A program that went on after an error must now roll back. Speed not measured.
