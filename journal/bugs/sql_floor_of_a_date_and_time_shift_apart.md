# The floor of a date and that of a time shift apart

**How it showed.** In New York, across a change of the clocks, seven days after a date parameter and after the same midnight of `__time` were not equal.

**Found by** a tester of the fix for [front_days_added_to_a_date_parameter_miss_the_day](front_days_added_to_a_date_parameter_miss_the_day.md), which had caused it.

**Cause.** Days are added to a date by the calendar, and to a time as 24 hours. Date parameters and the `TIME_FLOOR` of a date have become dates.

**Why it stayed.** It is [sql_date_and_time_shift_apart](sql_date_and_time_shift_apart.md) in more forms. Undoing the fix would bring back the worse bug, in which
`d = $1 - INTERVAL '7 days'` misses its day. Counting the days of times by the calendar would change what the reference has always promised.

**Fix.** That promise has been changed: days are calendar days for times too. See [SQL's types](../sql-types.md).

**Test.** `testing/bugs/repro/sql_floor_of_a_date_and_time_shift_apart.py`.

**Cost.** None.
