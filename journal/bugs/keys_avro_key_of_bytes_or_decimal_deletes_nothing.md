# An Avro key of bytes or a decimal deleted nothing

**How it showed.** The row of a binary UUID stayed, and the bytes `abc` deleted the row `YWJj`.

**Found by** the independent search for bugs at 92073b48.

**Cause.** The key passed through JSON, where bytes are Base64 and decimals are doubles.

**Fix.** The Kafka key is decoded to the tokens that a value has, and converted by the same `Input::convert`
(`decode/src/kafka_key/parse.rs`).

**Test.** The script of this name.

**Cost.** Not measured.
