# Keys in two formats deleted another row

**How it showed.** The Avro of 25 was read as the text `2` after one record with a key in text.

**Found by** the independent search for bugs at 92073b48.

**Cause.** Only the last record with a value counted as evidence.

**Fix.** Every record with a value is checked, and a reading that once gave another row's key stays disproved. [The
design](../kafka-keys.md) has the alternatives. If two formats have each fit some record and disagree, the deletion waits.

**Test.** The script of this name, and `crates/decode/tests/decode/kafka_keys.rs`.

**Cost.** The Kafka key of each record is decoded once more; not measured. One stray record now makes the next deletion wait for
`source.tombstones`.
