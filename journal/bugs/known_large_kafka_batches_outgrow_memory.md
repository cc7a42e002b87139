# Large kafka batches outgrow memory

**How it showed.** Sixteen partitions whose Kafka batches inflate to 90 MB each take an ingester of 1 GiB to about 1.5 GiB.

**Found by** the independent search for bugs at 92073b48.

**Cause.** crates/log/src/kafka/inflation.rs inflates a reply's first batch up to `MAX_BATCH_BYTES`, and a turn (prefetch.rs) reserves 16
MiB.

**Fix.** It took three parts. A batch's size is known only once it is inflated, so one beyond 12 MiB needs one of a few slots of the process, until librdkafka frees it
(`large_batches.rs`). One that finds none is fetched again. That alone gave 1,156 MiB, since glibc kept the freed buffers of each thread. With fixed thresholds for glibc it was 522 MiB,
but the readers took the slots from each other, and read a tenth of the topic in 50 s. So a topic that has shown such a batch now takes turns of 256 MiB.

**It stays open.** The memory is bounded, but in one run of CI, on four cores, the topic was not read within the script's minute. Whether it was slow or stalled was not traced.
The script now counts that as the bug, where it had said that it could not tell, and is expected to fail.

**Test.** The script of this name.

**Cost.** Such partitions are read one at a time for each 256 MiB of `--kafka-memory`, and other busy ones may wait for their turn meanwhile.
