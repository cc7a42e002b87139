# The guide's Debezium table lost long texts

**How it showed.** An update of one column put Debezium's placeholder into another.

**Found by** the independent search for bugs at 92073b48.

**Cause.** PostgreSQL leaves unchanged long values out of an update, unless the table has `REPLICA IDENTITY FULL`.

**Fix.** The guide's first step sets that. Keeping the older value would need changes of parts of a row.

**Test.** The script of this name, and `promise_debezium.py`, which follows the guide with a real PostgreSQL and Debezium.

**Cost.** PostgreSQL logs the whole old row with each update.
