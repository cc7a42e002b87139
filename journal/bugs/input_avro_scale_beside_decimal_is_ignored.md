# An Avro decimal is still misread in two misplaced declarations (open)

**How it showed.** 125.94 was stored as 12594 if the scale stood beside a valid inner decimal, and as 12 if Connect's name wrapped a named type in a union.

**Found by** a tester of the fix for [input_avro_scale_elsewhere_is_ignored](input_avro_scale_elsewhere_is_ignored.md).

**Cause.** In `crates/decode/src/avro/schema.rs`, a valid decimal takes no scale from beside it, and Connect's name is looked for in no variant of a union.

**Why it stays.** No fix was tried, for lack of time.

**Test.** `testing/bugs/repro/input_avro_scale_beside_decimal_is_ignored.py`, which is expected to fail.

**Cost.** None.
