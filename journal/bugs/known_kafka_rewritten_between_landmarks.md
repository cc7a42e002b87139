# A short change in a range that the retention has cut went unnoticed

**How it showed.** Kafka's disk was restored and filled with the same records but one, with the same timestamps and leader epoch, and
the first record was deleted. The new event was never counted. It is what is left of
[known_kafka_rewritten_behind_retention](known_kafka_rewritten_behind_retention.md).

**Found by** the checks and reviews of the first fixes; which of them was not recorded.

**Cause.** The range's digest cannot be compared, and the change lies between two landmarks.

**Fix.** Baton leaves a witness in Kafka that producers do not bring back. Each checkpoint commits its end to a consumer group, and the catalog records that
(`log/src/kafka/group.rs`, `ingest/src/group_offset.rs`). If that offset is later lower or gone, the digests must account for every record from there on, or the partition stops.

Reading alone cannot close it. Suppose that a check told, from a summary and the records from any offset on, whether those are the records that were read. Then the
summary would give all records back: try each value for the last record alone, then each for the one before it, and so on. So it has at least a bit for each record that Kafka
retains. At 2 bytes each and 600,000 events a second, that is 100 GB for each day of retention.

The witness had been turned down before, for these reasons.

| Objection | Answer |
|---|---|
| A group that an operator deletes, or that expires, looks like a restore | An offset that goes under an open connection is committed again within 5 s. Otherwise the digests decide where they can. Only a topic that is also cut or compacted stops, and `--at-most-once` then loses nothing |
| A rehearsal, a second table or a former leader would overwrite the offset | Each process has a group of its own, with a random name, and gives it up if it finds that it went back |
| It needs the right to write | Without `Read` on the groups `baton-*`, Baton reads on as before, and the case remains |

librdkafka's calls for administering any group's offsets would have allowed a group for each table, but then several processes would write to it.

This also covers a divergence that looks like compaction (K3), and one that retention has erased (K4), whenever Kafka's offsets go back with the partition. If only the
partition's own broker goes back, all that a client can ask Kafka is the same in both histories, so the bound above holds. Events that compaction removes before they are read
leave no trace in either case, and no reader of Kafka could have had them.

**Test.** The script of this name, and `known_kafka_restore_is_told_by_its_offsets`.

**Cost.** Each ingester has one more client of Kafka, which makes three small requests for each round of checkpoints. A checkpoint waits up to 0.5 s for them, and a
partition's first up to 10 s; after one such wait in vain, none does. Each start of an ingester leaves a group behind until Kafka expires it. A false alarm takes a skip.
