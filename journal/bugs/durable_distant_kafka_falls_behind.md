# A partition of a distant Kafka fell behind without end

**How it showed.** With Kafka 20 ms away, a partition of 1 MB/s was read at under 300 kB/s. It came with the fix of
[known_kafka_batch_expands](known_kafka_batch_expands.md), and no release had it.

**Found by** the checks and reviews of the first fixes; which of them was not recorded.

**Cause.** The shared client asked for 8 KiB at a time, and a partition left it only after a large fetch, which such replies never
make. Its own client then needed 16 MiB in small replies before it asked for more.

**Fix.** Replies have their former size again, since [what they inflate to is bounded](known_kafka_suddenly_expands.md).

**Test.** The script.

**Cost.** None.
