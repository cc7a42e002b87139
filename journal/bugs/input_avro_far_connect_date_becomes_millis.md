# A Debezium date beyond the calendar is stored as milliseconds (open)

**How it showed.** The date 2147483647 was stored as 185542587100800000 in `string`, `double` and `double[]` columns. Earlier releases stored the days.

**Found by** a tester of the fix for [input_avro_array_of_dates_is_rejected](input_avro_array_of_dates_is_rejected.md). It came with the reading of Debezium's dates.

**Cause.** `lacks_true_text` in `crates/decode/src/value.rs` leaves out dates, and `time_text` falls back to the count of milliseconds.

**Why it stays.** No fix was tried, for lack of time.

**Test.** `testing/bugs/repro/input_avro_far_connect_date_becomes_millis.py`, which is expected to fail.

**Cost.** None.
