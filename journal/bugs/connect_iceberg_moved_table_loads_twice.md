# A moved Iceberg table loaded twice

**How it showed.** A copy at another prefix repeated all rows.

**Found by** an independent test of the loads.

**Cause.** The table was known only by its location.

**Fix.** Its place is remembered under its UUID, and a change of place needs `--replace`.

**Test.** The script of this name, and `crates/cli/tests/clients/iceberg/tables.py`, with tables that pyiceberg wrote.

**Cost.** Not measured.
