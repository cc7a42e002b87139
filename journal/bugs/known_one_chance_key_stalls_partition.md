# One key that fit two formats stalled a partition

**How it showed.** After a thousand keys in text, the key `28`, which is also valid Avro, made the next deletion wait.

**Found by** the independent search for bugs at 92073b48.

**Cause.** Only the last record with a value counted as evidence.

**Fix.** A deletion goes by the readings that fit all records, if there are any.

**Test.** The script of this name.

**Cost.** The Kafka key of each record is decoded once more; not measured. One stray record now makes the next deletion wait for
`source.tombstones`.
