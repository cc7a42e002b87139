# A throttled listing let a Delta table load as Parquet

**How it showed.** Its replaced rows were loaded.

**Found by** the independent search for bugs at 92073b48.

**Cause.** Any failed listing counted as empty.

**Fix.** A listing finds, does not find or is forbidden, and any other error fails the load. That holds for the logs and for Iceberg's
metadata, in buckets and folders.

**Test.** The script of this name, and `input_each_request_of_a_load_fails`, which fails each request of a load in turn.

**Cost.** Not measured.
