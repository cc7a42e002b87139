# A short change in a range that the retention has cut goes unnoticed (a limit)

**How it showed.** Kafka's disk was restored and filled with the same records but one, with the same timestamps and leader epoch, and
the first record was deleted. The new event was never counted. It is what is left of
[known_kafka_rewritten_behind_retention](known_kafka_rewritten_behind_retention.md).

**Found by** the checks and reviews of the first fixes; which of them was not recorded.

**Cause.** The range's digest cannot be compared, and the change lies between two landmarks.

**Fix.** None: no summary of bounded size can close it. Suppose that a check told, from a summary and the records
from any offset on, whether those are the records that were read. Then the summary would give all records back: try each value for the
last record alone, then each for the one before it, and so on. So it has at least a bit for each record that Kafka retains, which is an
index of the topic, and no state of a catalog. Digests of finer ranges, or ones that allow for some missing records, only move the edge.

Nor can the partition stop whenever it cannot tell. Offsets, leader epochs and timestamps are all as before, so a reader sees only a new
connection and a log whose front has moved. Each topic with a retention shows just that at each restart of an ingester.

**A second, independent check** found the argument true of a client that only reads, as Baton is, but not of every client.

The bound on size also holds for a check that may err now and then: this is the problem of augmented indexing, which needs a number of bits that grows
with the records. For the rest, both histories of the script were made on one real broker, and compared with Kafka's Python client. The cluster's and the topic's id,
the watermarks, and the leader epoch, timestamp, key and headers of all 1,000 records were equal. Only the one payload differed.

| Witness | Why it was not built |
|---|---|
| An offset that Baton commits to a consumer group | **It does differ:** 1,000 before the restore, and none after it. But a group that an operator had deleted gave the same reply, and Kafka itself expires offsets after a week. So each cleaning of idle groups would stop every partition, with all retained events in doubt. It needs the right to write to Kafka, without which the case remains. A rehearsal of a restore would write to the live Kafka |
| The end of KRaft's metadata log | It goes back too, but grows past its old value by itself. Reading it needs a right on the whole cluster, and librdkafka has no call for it. Not tried |
| The table's own rows | They lose their offsets in compaction, and are shaped, filtered, erased and rolled up |
| A hash of each record in deep storage | Exact. At 2 bytes each and 600,000 events a second, it is 100 GB for each day of Kafka's retention |

The case needs producers that write all landmarks' records again, byte for byte and at the same offsets and timestamps, with others in between. A deleted
group is far likelier than that. So this is stated as a limit, in the README. If Baton ever commits offsets for another reason, one that is *lower*
than what it committed should stop the partition. That would cover backups which are younger than the table, though not the script's.

**Test.** The script, which is expected to fail.

**Cost.** None.
