# A JSON key with a long number deleted nothing

**How it showed.** The row of an id with twenty digits stayed.

**Found by** the independent search for bugs at 92073b48.

**Cause.** A second parser read the key, and made a double of the number.

**Fix.** The Kafka key is decoded to the tokens that a value has, and converted by the same `Input::convert`
(`decode/src/kafka_key/parse.rs`).

**Test.** The script of this name, and `crates/decode/tests/decode/kafka_keys.rs`.

**Cost.** Not measured.
