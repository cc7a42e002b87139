# A partition of a distant Kafka fell behind without end

**How it showed.** With Kafka 20 ms away, a partition of 1 MB/s was read at under 300 kB/s. It came with the fix of
[known_kafka_batch_expands](known_kafka_batch_expands.md), and no release had it.

**Cause.** The shared client asks for 8 KiB at a time, and a partition left it only after a large fetch, which such replies never
make. Its own client then needed 16 MiB in small replies before it asked for more.

**Fix.** A partition whose full replies have not reached its end for a second takes a client of its own. That client measures the
expansion after a second and eight replies, if it has no records waiting.

**Test.** The script, and `a_slow_sample_ends_early_...` in `crates/log/src/kafka/expansion.rs`.

**Cost.** On a slow connection, the size of replies follows from 64 KiB of records rather than 16 MiB. Small replies still slow the
check of up to 4 MiB with which a reader begins, on the shared client and after an ingester's start: it takes up to 512 round trips.
