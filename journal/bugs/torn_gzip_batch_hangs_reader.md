# A batch in gzip that ended too soon hung its partition's reader

**How it showed.** The second half of a batch was overwritten on Kafka's disk, and its checksum made to fit. The partition was `slowed`
for good, without even the records before that batch, and could not be skipped. Once another partition on the same client hung too.
Kafka takes no such batch from a producer.

**Found by** the checks and reviews of the first fixes; which of them was not recorded.

**Cause.** librdkafka's decompressor loops for ever when its input ends before its stream does.

**Fix.** Gzip is inflated by `flate2`, so such a batch stops its partition as damaged, and a skip passes it.

**Test.** `a_batch_in_gzip_that_ends_too_soon_fails` in `log/src/kafka/inflation.rs`.

**Cost.** It holds on Linux only. Its speed was not measured.
