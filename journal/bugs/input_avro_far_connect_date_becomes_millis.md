# A Debezium date beyond the calendar is stored as milliseconds

**How it showed.** The date 2147483647 was stored as 185542587100800000 in `string`, `double` and `double[]` columns. Earlier releases stored the days.

**Found by** a tester of the fix for [input_avro_array_of_dates_is_rejected](input_avro_array_of_dates_is_rejected.md). It came with the reading of Debezium's dates.

**Cause.** `lacks_true_text` in `crates/decode/src/value.rs` leaves out dates, and `time_text` falls back to the count of milliseconds.

**Fix.** A date that has no text rejects its record, as a timestamp does. That holds for Avro's own dates and Parquet's too. A `long` or `long[]` column keeps the days.

**Test.** The script, and `a_date_beyond_the_calendar_is_stored_only_as_its_days`.

**Cost.** That rejection, for dates over 262,000 years away.
