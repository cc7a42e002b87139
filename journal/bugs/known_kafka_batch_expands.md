# Replies of Kafka that expand far took an ingester past its memory

**How it showed.** Half a megabyte of zstd batches, none over 1 MB inflated, took an ingester of 1 GiB to two or three times that.

**Cause.** A fetch is limited in compressed bytes, and librdkafka inflates all of a reply at once.

**Fix.** Shared clients ask for 8 KiB of a partition at a time. A partition's own client begins so too, measures its records
against the bytes that it receives, and is replaced by one whose replies inflate to about 8 MiB (`log/src/kafka/expansion.rs`).
This narrows the bug and does not close it: a topic whose records suddenly compress far better still gets one large reply, and
many partitions of such records still add up. librdkafka has no limit on what it inflates.

**Test.** The script, and the test in `expansion.rs`.

**Cost.** Speed, not measured: a shared client makes more requests for partitions of over 80 KiB/s, and the first 16 MiB of a
topic are read in small replies, followed by one more connection.
