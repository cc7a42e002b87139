# A change in a range that the retention has cut goes unnoticed

**How it showed.** Kafka's disk was restored, 100 new events were followed by 10 MB of identical ones, and the first record was
deleted. The new events were never counted.

**Cause.** A digest is a sum over a range, so it proves nothing once a record of that range is gone.

**Fix.** None: the bug is open. Finer digests only move the edge, since the retention can cut any range, and compaction all of
them. Only a hash of each record would tell, which is as large as an index of the topic.

**Test.** The script, which is expected to fail.

**Cost.** None.
