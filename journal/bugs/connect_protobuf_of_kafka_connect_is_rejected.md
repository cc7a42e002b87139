# Kafka Connect's Protobuf was rejected

**How it showed.** Every record failed whose schema used `confluent.field_meta` without importing it.

**Found by** the independent search for bugs at 92073b48.

**Cause.** The compiler resolves all options.

**Fix.** A schema that does not compile is compiled again without custom options, none of which matters to reading. Older decodings still
reject its records. Adding only that import was turned down, since it mends one option.

**Test.** The script of this name, and `crates/decode/tests/decode/decodings.rs`.

**Cost.** Not measured.
