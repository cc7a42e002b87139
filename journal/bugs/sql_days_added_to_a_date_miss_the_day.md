# Days that were added to a date missed the day

**How it showed.** In New York, `d >= DATE '2024-11-08' - INTERVAL '7' DAY` left out 1 November, and there were 6 days from 5 to 12 March. 0.3.0 has it too.

**Found by** a comparison of clients' queries with PostgreSQL.

**Cause.** A date is planned as a midnight in the query's zone, and an interval's day has 24 hours.

**Fix.** `crates/sql/src/day_counts.rs` adds whole days to a date on the calendar. Differences of two dates and a window's `RANGE` are counted on the
same days in UTC. A date that is moved by whole days, or rounded, is still a date for this. Times, UTC, Druid's route and all that is stored are as before.

**Test.** `testing/bugs/repro/sql_days_added_to_a_date_miss_the_day.py`, which compares two years of days in three zones with UTC.

**Cost.** Outside UTC such a sum takes two calls of the calendar. That was not measured.
It brought [sql_hours_added_to_a_date_count_as_days](sql_hours_added_to_a_date_count_as_days.md) and [sql_date_and_time_shift_apart](sql_date_and_time_shift_apart.md).
