# The advised key format deleted nothing

**How it showed.** With keys such as `Struct{id=a}`, the partition advised `text`, and then every deletion did nothing.

**Found by** the independent search for bugs at 92073b48.

**Cause.** The advice listed every format that could read the key, and a declared one was never checked.

**Fix.** Only formats that fit some record and were never disproved are advised, and a declared one is checked like any. `source.tombstones`
ends a wait that no format can.

**Test.** The script of this name, and `crates/decode/tests/decode/kafka_keys.rs`.

**Cost.** The Kafka key of each record is decoded once more; not measured. One stray record now makes the next deletion wait for
`source.tombstones`.
