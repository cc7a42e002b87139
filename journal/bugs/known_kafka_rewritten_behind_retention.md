# A change in a range that the retention had cut went unnoticed

**How it showed.** Kafka's disk was restored, 100 new events were followed by 10 MB of identical ones, and the first record was
deleted. The new events were never counted.

**Found by** the checks and reviews of the first fixes; which of them was not recorded.

**Cause.** A digest is a sum over a range, so it proves nothing once a record of that range is gone. The oldest range can be most of
what Kafka retains, and compaction cuts them all.

**Fix.** Each partition keeps 128 to 256 *landmarks*, hashes of single records, evenly spread over what Kafka still has of what was read
(`catalog/src/landmark.rs`). They are compared after each break in reading, before the digests. A run of new events as long as a 127th
of that covers one, wherever the retention has come to. This narrows the class and cannot close it: see
[known_kafka_rewritten_between_landmarks](known_kafka_rewritten_between_landmarks.md).

**Test.** The script, and the tests in `landmark.rs`.

**Cost.** Format 8: a field in the tail and in a checkpoint, of up to about 2 kB for each Kafka partition. What was read before
the upgrade was finished has no landmarks. Each break costs up to 256 fetches for each partition, one partition at a time with rests.
