# Appends were routed by another id than was stored

**How it showed.** With the columns `event_id` and `eventId`, repeats went to other partitions and counted twice.

**Found by** an independent test of the core.

**Cause.** The broker's definition left out the columns that the id does not need. A field that the table does not name may stand for
another spelling, so `event_id` then read `eventId`.

**Fix.** `TableSpec::for_routing` keeps the columns whose paths differ from a needed one only in spelling. Keeping all columns would have
made brokers parse every field.

**Test.** The script of this name, and a test in `decode/src/route.rs`.

**Cost.** Only such tables read more at the broker. Not measured.
