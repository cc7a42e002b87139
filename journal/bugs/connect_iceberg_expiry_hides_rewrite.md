# Expiry hid the rewrite of an Iceberg table

**How it showed.** Rewritten rows were loaded again.

**Found by** the independent search for bugs at 92073b48.

**Cause.** In version 1, a snapshot whose parent has expired looks like the first.

**Fix.** A table remembers several facts about an Iceberg table, among them the first of its run of appends. A known table of which no
present file was loaded is refused too, which also covers loads by 0.4.0.

**Test.** The script of this name, and `crates/cli/tests/clients/iceberg/tables.py`, with tables that pyiceberg wrote.

**Cost.** Not measured.
