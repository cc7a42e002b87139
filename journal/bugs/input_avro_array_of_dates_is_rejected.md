# A `long[]` column rejected an Avro array of dates

**How it showed.** An array of Debezium's dates had every record rejected. It had been stored as counts of days.

**Found by** a review of the fix for [input_avro_debezium_date_and_split_decimal_misread](input_avro_debezium_date_and_split_decimal_misread.md), which caused it. No release had it.

**Cause.** The array's items became dates. A `long` column took a date as its count of days, but a `long[]` column got its text.

**Fix.** `write_elements` gives a `long[]` column the count of days. The items stay dates, so a path to one of them does not land in 1970.

**Test.** The script, and `an_array_of_longs_takes_dates_as_days`.

**Cost.** A `long[]` column now also takes the standard dates of Avro and Parquet, which it rejected. A `double[]` column rejects dates, as a `double` does.
