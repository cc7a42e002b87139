# A date and a time shift apart

**How it shows.** In New York, `DATE_TRUNC('month', d) + INTERVAL '20' DAY` misses the same sum on `__time` in March. And `d + gap` misses `ts`, if a subquery gives
`ts - d` as `gap` and that is a multiple of 24 hours across a change of the clocks. 0.3.0 does not have it.

**Found by** a tester of the fix for [sql_days_added_to_a_date_miss_the_day](sql_days_added_to_a_date_miss_the_day.md), which had caused it.

**Cause.** A date's days go by the calendar, and a time's have 24 hours. An interval's value does not say which it has.

**Tried.** [sql_hours_added_to_a_date_count_as_days](sql_hours_added_to_a_date_count_as_days.md) mended the intervals whose making can be seen where they are added.
No code was tried for the rest. Both sums of the first case are as the reference defines them, so to make them equal changes one. To undo the fix brings back
`d >= CURRENT_DATE - INTERVAL '7' DAY` without its first day, which is more common. The second case needs intervals to be followed through the plan, as dates are.

**Fix.** Days are now calendar days for times too, and an interval's type says whether it is days or an exact length. See [SQL's types](../sql-types.md).

**Test.** `testing/bugs/repro/sql_date_and_time_shift_apart.py`.
