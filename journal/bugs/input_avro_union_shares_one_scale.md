# All variants of an Avro union got one scale and one logical type

**How it showed.** In a union of two `fixed` with the scales 2 and 4, 1.2594 was stored as 125.94. In a union of `bytes` and a name that was declared a decimal,
the plain bytes were read as a decimal.

**Found by** reading the fix for [input_avro_scale_elsewhere_is_ignored](input_avro_scale_elsewhere_is_ignored.md). No release read these as decimals.

**Cause.** `decode/src/avro/schema.rs` noted one logical type and one scale for a whole field.

**Fix.** It notes them for each variant, from the declarations around that one alone.

**Test.** The script.

**Cost.** If those give two scales, and neither is a valid decimal's own, the record is rejected.
