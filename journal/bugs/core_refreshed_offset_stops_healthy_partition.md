# A refreshed offset stops a healthy partition

**How it showed.** After an ingester's crash and a trim of the log, a partition of a healthy Kafka stopped as if Kafka had been restored. No release had this bug.

**Found by** an independent test of the offsets that tell a restored Kafka.

**Cause.** `until_kafka_went_back` commits the saved offset every 5 s. That replaced the higher offset of a checkpoint on its way, which the catalog then recorded.

**Fix.** `Writer::offsets_for` keeps each table's highest offset within an epoch. A skip begins a new epoch, so the offset can still follow it back.
Also, the offset in a topic that the table has left is no longer looked for, since nothing keeps it from expiring.

A group that is deleted or expires while its ingester is down can still stop a partition whose records were trimmed. It looks like a restore to before the group's creation.

**Test.** The script of this name, and `core_expired_offset_stops_removed_topic`.

**Cost.** None.
