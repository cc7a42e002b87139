# One chance match let a deletion remove an unrelated row

**How it showed.** In a topic keyed by customer, order 5000 of customer 5000 let the deletion of customer 2 remove order 2.

**Found by** the independent search for bugs at 92073b48.

**Cause.** Only the last record with a value counted as evidence.

**Fix.** Every record with a value is checked, and a reading that once gave another row's key stays disproved. [The
design](../kafka-keys.md) has the alternatives.

**Test.** The script of this name, and `crates/decode/tests/decode/kafka_keys.rs`.

**Cost.** The Kafka key of each record is decoded once more; not measured. One stray record now makes the next deletion wait for
`source.tombstones`.
