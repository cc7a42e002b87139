# An older append to an Iceberg table won a key

**How it showed.** One load of two appends left the older amount.

**Found by** the independent search for bugs at 92073b48.

**Cause.** Files were ordered by their random names.

**Fix.** They are ordered by sequence number. In version 1 they go by the snapshot that added them, and after its expiry by their places in
the manifests. Tables without a key keep the order of the paths, which keeps a partition's rows together. Iceberg itself keeps no order
within a compacted file, so the guide asks for a `version` there.

**Test.** The script of this name, and `crates/cli/tests/clients/iceberg/tables.py`, with tables that pyiceberg wrote.

**Cost.** Not measured.
