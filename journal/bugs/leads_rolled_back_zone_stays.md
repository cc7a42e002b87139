# A rolled back time zone stayed

**How it showed.** After `BEGIN; SET TimeZone ...; ROLLBACK`, days were still cut in that zone.

**Found by** the independent search for bugs at 92073b48.

**Cause.** Nothing recorded the settings of a transaction's start, or of a savepoint.

**Fix.** `Settings` notes them at the first change, and each savepoint keeps a copy. A rollback, or an error without `BEGIN`, puts them
back.

**Test.** The script of this name, and `test_a_transaction_stops_at_an_error_and_settings_follow_it` in
`cli/tests/clients/postgres/statements.py`.

**Cost.** A transaction may have 100,000 savepoints.
