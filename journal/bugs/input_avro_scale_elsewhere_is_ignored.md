# An Avro decimal lost a scale that stood by a name or in Connect's parameters

**How it showed.** 125.94 was stored as 12594 or 12.

**Found by** a review of the fix for [input_avro_debezium_date_and_split_decimal_misread](input_avro_debezium_date_and_split_decimal_misread.md).

**Cause.** A type's name was not followed to its scale. The parser drops what stands around a name. Connect's scale was read only if there was no `logicalType`.

**Fix.** The scale of a `fixed` counts for each field that makes it a decimal. What stands around a name is noted, like what stands around a union.
Connect's parameters give the scale if there is no other. Connect's decimal with only a plain `scale` is no longer rejected.

**Test.** The script, `a_decimal_has_its_scale_wherever_that_stands` and `only_the_newer_decoding_takes_a_scale_from_connects_parameters`.

**Cost.** Streams change when the upgrade is finished. A decimal that has a precision and a scale of its own keeps that scale, whatever stands beside it.
