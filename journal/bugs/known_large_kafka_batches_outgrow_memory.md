# Large kafka batches outgrow memory

**How it showed.** Sixteen partitions whose Kafka batches inflate to 90 MB each take an ingester of 1 GiB to about 1.5 GiB.

**Found by** the independent search for bugs at 92073b48.

**Cause.** crates/log/src/kafka/inflation.rs inflates a reply's first batch up to `MAX_BATCH_BYTES`, and a turn (prefetch.rs) reserves 16
MiB.

**Fix.** It took three parts. A batch's size is known only once it is inflated, so one beyond 12 MiB needs one of a few slots of the process, until librdkafka frees it
(`large_batches.rs`). One that finds none is fetched again. That alone gave 1,156 MiB, since glibc kept the freed buffers of each thread. With fixed thresholds for glibc it was 522 MiB,
but the readers took the slots from each other, and read a tenth of the topic in 50 s. So a topic that has shown such a batch now takes turns of 256 MiB.

**Then it was too slow.** In one run of CI, on four cores, the topic was not read within the script's minute. That run could not be repeated, so the cause is from reading: a turn's 2 s began
before its consumer was opened. Each opening inflates the last batch to verify it, and then again to read on. On a busy machine that took the whole turn, which then gave one fetch of 2 MiB.
A turn that had all of the memory also ended when nobody was waiting.

Now a turn counts from its first records, lasts four times as long as it took to get them (2 to 10 s), and ends only for a waiter. On four cores of a busy machine the topic took 29 s and 521 MiB,
against 36 s and 534 MiB before, in one run each. The same records in small batches took 12 s.

**The slowness is still open.** In the next run of CI, beside three builds, the topic again took over a minute, at 474 MiB. Each turn still inflates a batch twice before it reads on.

**Test.** The script of this name, which is expected to fail for its time, but fails CI if the memory overflows. Also `a_turn_is_not_used_up_by_its_start_and_ends_only_for_a_waiter`.

**Cost.** Such partitions are read one at a time for each 512 MiB of `--kafka-memory`. Where a consumer is slow to open, others wait up to 10 s for its turn to end, and not 2 s.
