# Hours that were added to a date counted as days

**How it showed.** In New York, `d + (ts - d) = ts` was false across a change of the clocks, and `d + INTERVAL '24' HOUR` differed from `d + 24 * INTERVAL '1' HOUR`.
No release has it.

**Found by** a tester of the fix for [sql_days_added_to_a_date_miss_the_day](sql_days_added_to_a_date_miss_the_day.md), which had caused it.

**Cause.** Every 24 hours of an interval were taken for a day of the calendar.

**Fix.** `days_of` in `crates/sql/src/day_counts.rs` takes only the days that were written as such, or that lie between two dates. An interval from a column or a
function goes by the calendar only if it is whole days.

**Test.** `testing/bugs/cases/sql_hours_added_to_a_date_count_as_days.yaml`.

**Cost.** That last rule is a guess, and is wrong for times that are a multiple of 24 hours apart: see [sql_date_and_time_shift_apart](sql_date_and_time_shift_apart.md).
