# An Avro `long` that was called a date was rejected

**How it showed.** A field of milliseconds with `"logicalType": "date"` beside its type had every record rejected.

**Found by** a review of the fix for [input_avro_logical_type_on_field_still_misread](input_avro_logical_type_on_field_still_misread.md), which caused it. No release had it.

**Cause.** The date was applied to `long` as well as to `int`.

**Fix.** It is applied only to `int`, as Avro defines it.

**Test.** The script.

**Cost.** None.
