# Large kafka batches outgrow memory

**How it showed.** Sixteen partitions whose Kafka batches inflate to 90 MB each take an ingester of 1 GiB to about 1.5 GiB.

**Found by** the independent search for bugs at 92073b48.

**Cause.** By reading: crates/log/src/kafka/inflation.rs inflates a reply's first batch up to `MAX_BATCH_BYTES`, and a turn (prefetch.rs) reserves 16
MiB.

**Fix.** Open. No fix has been tried yet.

**Test.** The script of this name, which is expected to fail.

**Cost.** None so far.
