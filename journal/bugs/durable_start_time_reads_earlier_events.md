# A table that started at a time also read earlier events behind an open transaction

**How it showed.** Another producer had a transaction open when the table was created. The table counted 20 events, of which 10 were from before its `start`.

**Found by** a check of the promises about Kafka.

**Cause.** Kafka tells a reader of committed records of no offset beyond the first open transaction, so the table started there.

**Fix.** The offset of a time is asked for by a client that sees uncommitted records. `latest` still starts at the first open transaction, as Kafka's own
consumers do, since its events would otherwise be lost although they are committed after the table's creation.

**Test.** The script.

**Cost.** None.
