# Debezium's dates and decimals that are declared in two places were misread

**How it showed.** A date landed in 1970, and 125.94 was stored as 12594 or 12.

**Found by** a review of the fix for [input_avro_logical_type_on_field_still_misread](input_avro_logical_type_on_field_still_misread.md).

**Cause.** A scale was looked for only beside the `logicalType`, and `connect.name` only within the type, and only for decimals.

**Fix.** `note_misplaced_type` looks at all the declarations that make up a field's type, and knows the two names for a date.

**Test.** The script.

**Cost.** Streams change when the upgrade is finished. A `string` or `json` column then gets such a date as text, and a `double` column rejects it.
A `long` column keeps the count of days. Debezium's other times are still plain numbers, whose unit the column's `format` gives.
