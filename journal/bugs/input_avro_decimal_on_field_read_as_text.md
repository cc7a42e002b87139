# An Avro decimal that was declared beside its type was read as text

**How it showed.** With `logicalType` in the field and not in its type, 0.49 was stored as 1.0, since its one byte is the digit 1.

**Found by** a review of [the fix for other decimals](input_avro_decimal_read_as_text.md).

**Cause.** Avro ignores a field's `logicalType`, and a number column reads plain bytes as text.

**Fix.** A field's `decimal` or `big-decimal` applies to its plain bytes, in a union too. [Later](input_avro_logical_type_on_field_still_misread.md), `fixed`
and dates followed.

**Test.** The script, and `a_decimal_may_be_declared_beside_its_type`.

**Cost.** Streams change when the upgrade is finished. A column that took such bytes as `hex` now gets the digits.
