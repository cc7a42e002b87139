# Other numbers in an interval were still taken for milliseconds

**How it showed.** Deleting `0/9999` removed nothing, `260101/2026-07-01` all earlier history, and an end in microseconds all later rows.

**Found by** a reading of [the first fix](ops_year_in_interval_is_taken_for_milliseconds.md).

**Cause.** The reader listed the numbers that are misread.

**Fix.** It lists those that are not: milliseconds until 1961 and from 1990 on, unless they could be microseconds, nanoseconds or a date with its time, and for tables whose times are counters, numbers below
1,900 and whole hours of the first eleven days.

**Test.** The script of this name. `files.rs` now writes its end of 9,999 ms as a time.

**Cost.** Any other end must be written as a time.
