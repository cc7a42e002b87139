# ROLLBACK TO failed for a change from before its savepoint

**How it showed.** A nested transaction without changes could not be rolled back.

**Found by** the independent search for bugs at 92073b48.

**Cause.** One flag stood for all changes of a transaction.

**Fix.** Changes are counted, and a savepoint keeps the count.

**Test.** The script of this name, and `test_a_transaction_stops_at_an_error_and_settings_follow_it` in
`cli/tests/clients/postgres/statements.py`.

**Cost.** Not measured.
