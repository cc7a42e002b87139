# The key 1.10 deleted the row 1.1

**How it showed.** The deletion of `{"id": 1.10}` removed the row `1.1` of a string column.

**Found by** an independent test of the clients.

**Cause.** A second parser read the Kafka key, and made a double of the number.

**Fix.** The values' own decoder reads the key (`decode/src/kafka_key/parse.rs`).

**Test.** The script of this name, and `crates/decode/tests/decode/kafka_keys.rs`.

**Cost.** Not measured.
