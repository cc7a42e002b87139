# Two Iceberg columns were mixed under one name

**How it showed.** A dropped column's values stayed under its successor's name.

**Found by** the independent search for bugs at 92073b48.

**Cause.** A change of schema makes no snapshot.

**Fix.** The table remembers each path's id and each id's path, at any depth. A change of either needs `--replace`.

**Test.** The script of this name, and `crates/cli/tests/clients/iceberg/tables.py`, with tables that pyiceberg wrote.

**Cost.** 128 bytes of the catalog for each field and load.
