# A `fixed` decimal or a date that was declared beside its type was misread

**How it showed.** 125.94 was stored as 12.0, and a date in a timestamp column as a time of 1 January 1970. So was a decimal whose `logicalType` stood
around a union, or that only Kafka Connect's `connect.name` declared.

**Found by** a review of [the fix for plain bytes](input_avro_decimal_on_field_read_as_text.md).

**Cause.** That fix rewrote the schema's text, and only for `bytes`.

**Fix.** The field's logical type is applied to its compiled type, so a named `fixed` can be another decimal in each field.

**Test.** The script.

**Cost.** Streams change when the upgrade is finished. A string column then gets such a date as text, and a `double` column rejects it, as with any date.
