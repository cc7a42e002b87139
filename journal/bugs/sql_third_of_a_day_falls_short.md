# A third of a day fell short of 8 hours

**How it showed.** `INTERVAL '0.333333333333' DAY` added 07:59:59.999, and a comparison with it was refused.

**Found by** a review of the fix for `sql_minus_negates_first_part_of_interval`.

**Cause.** That fix kept the nanoseconds of an interval, which earlier releases rounded to milliseconds in this spelling. The decimal
is 29 nanoseconds short of a third.

**Fix.** As in PostgreSQL, a decimal fraction of a unit is rounded to microseconds. That holds for `'0.333333333333 days'` too.

**Test.** `testing/bugs/cases/sql_third_of_a_day_falls_short.yaml` and `crates/sql/tests/sql/cases/durations.txt`.

**Cost.** A decimal with too few digits, such as `'0.33333333' HOUR`, is still 12 microseconds short of 20 minutes, as in PostgreSQL.
