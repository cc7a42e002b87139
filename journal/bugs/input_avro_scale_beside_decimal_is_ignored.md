# An Avro decimal is still misread in two misplaced declarations

**How it showed.** 125.94 was stored as 12594 if the scale stood beside a valid inner decimal, and as 12 if Connect's name wrapped a named type in a union.

**Found by** a tester of the fix for [input_avro_scale_elsewhere_is_ignored](input_avro_scale_elsewhere_is_ignored.md).

**Cause.** In `crates/decode/src/avro/schema.rs`, a valid decimal takes no scale from beside it, and Connect's name is looked for in no variant of a union.

**Fix.** Each type within a field takes its logical type and scale from all the declarations around it, in Avro's way or in Connect's. A valid decimal
takes such a scale if it has none of its own. Earlier releases' checkpoints keep their reading.

**Test.** The script, with nine declarations, and `only_the_newer_decoding_takes_a_scale_from_beside_a_valid_decimal`.

**Cost.** None.
