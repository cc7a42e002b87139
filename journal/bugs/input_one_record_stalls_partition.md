# One malformed or oversized Kafka record held up its partition

**How it showed.** A stray record that named a schema id above 2^31 left its partition `slowed` for good. A record of 120 MB in zstd
stopped its partition as if the batch were damaged.

**Found by** the search for bugs at 665e1bf.

**Cause.** Each answer of the registry but "no such schema" counted as an outage. librdkafka refuses to inflate zstd beyond 100 MB,
and inflated gzip and lz4 to any size.

**Fix.** An id above 2^31 is unknown without asking. A reference that the registry lacks, even among its deleted versions, makes a
schema unusable. An id that it refuses twice while it still gives another schema rejects its records. A batch of over 100 MB is
inflated as a stream, keeping 1 MiB and a byte of each value, so that its oversized records are rejected and the others read
(`log/src/kafka/oversized.rs`). Schemas are now compiled one at a time and once for each text, not once for each partition.

**Test.** The script, `an_id_that_the_registry_refuses_...` in `decode/tests/decode/registry.rs`, and the tests of `oversized.rs` and
`log/tests/logs/kafka.rs`.

**Cost.** A cut record's rejection gives the size that was kept. A batch that passes 100 MB even so stops its partition as damaged, now
in gzip and lz4 too. If an earlier release has read a gzip or lz4 batch of over 100 MB that Kafka still has, its digest differs, and
the partition stops once: `--at-most-once` is then right. An ingester that has had no schema from the registry yet waits at a refusal.
