# A local Iceberg table loaded twice

**How it showed.** Each load repeated all rows.

**Found by** the independent search for bugs at 92073b48.

**Cause.** Only objects in buckets were remembered.

**Fix.** All files of Iceberg tables are. They never change, so their size stands in for an ETag.

**Test.** The script of this name, and `crates/cli/tests/clients/iceberg/tables.py`, with tables that pyiceberg wrote.

**Cost.** Not measured.
