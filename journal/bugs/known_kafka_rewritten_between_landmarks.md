# A short change in a range that the retention has cut goes unnoticed

**How it showed.** Kafka's disk was restored and filled with the same records but one, with the same timestamps and leader epoch, and
the first record was deleted. The new event was never counted. It is what is left of
[known_kafka_rewritten_behind_retention](known_kafka_rewritten_behind_retention.md).

**Found by** the checks and reviews of the first fixes; which of them was not recorded.

**Cause.** The range's digest cannot be compared, and the change lies between two landmarks.

**Fix.** None: the bug is open, and no summary of bounded size can close it. Suppose that a check told, from a summary and the records
from any offset on, whether those are the records that were read. Then the summary would give all records back: try each value for the
last record alone, then each for the one before it, and so on. So it has at least a bit for each record that Kafka retains, which is an
index of the topic, and no state of a catalog. Digests of finer ranges, or ones that allow for some missing records, only move the edge.

Nor can the partition stop whenever it cannot tell. Offsets, leader epochs and timestamps are all as before, so a reader sees only a new
connection and a log whose front has moved. Each topic with a retention shows just that at each restart of an ingester.

**Test.** The script, which is expected to fail.

**Cost.** None.
