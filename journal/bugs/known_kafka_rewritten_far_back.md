# A change far back in Kafka went unnoticed

**How it showed.** Kafka's disk was restored and the last 90 MiB were sent again as they had been. New events before them were
never counted.

**Found by** the search for bugs at 665e1bf.

**Cause.** Only the digests of the last 4 MiB were compared.

**Fix.** After each change of leader and each break in reading, the older digests are compared in the background, newest first
(`Stopper::watch_history`). A change stops the partition, with all events since then in doubt. For a range whose
number of records has changed by compaction or retention, see
[known_kafka_rewritten_behind_retention](known_kafka_rewritten_behind_retention.md).

**Test.** The script.

**Cost.** Each such break makes an ingester read the retained history of its partitions again, at 16 MiB/s in all, with one more
Kafka client. For a terabyte that takes 18 hours, and a restart begins it again. Since 0.5.0 that is done only
[where no committed offset vouches for the records](../restarts-and-kafka.md).
