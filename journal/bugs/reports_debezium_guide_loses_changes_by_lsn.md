# The guide's Debezium table missed updates

**How it showed.** An update that overlapped the snapshot was ignored, and an incremental snapshot was rejected.

**Found by** the independent search for bugs at 92073b48.

**Cause.** The guide made `lsn` the version. A snapshot's rows have a later position than such an update, or none.

**Fix.** The guide's table has no version, so the order in the partition decides.

**Test.** The script of this name, and `promise_debezium.py`, which follows the guide with a real PostgreSQL and Debezium.

**Cost.** None.
