# Debezium's times ignored their unit

**How it showed.** 1985 was rejected, and February 1970 was stored as 2054.

**Found by** the independent search for bugs at 92073b48.

**Cause.** Only dates were known by their `connect.name`.

**Fix.** From `Decoding::V0_4_1` on, the four timestamps of Kafka Connect and Debezium are times for a timestamp, a date, or a long with a
unit. Other columns keep the number, so that no existing column or key changes its meaning.
At first the decoder chose by the columns, which missed Kafka's keys, since those are read whole. Now the value carries its unit to each column.

**Test.** The script of this name, and `crates/decode/tests/decode/decodings.rs`.

**Cost.** Not measured.
