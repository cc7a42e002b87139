# A date's bucket moves beside that of a time

**How it shows.** In New York, `TIME_BUCKET('1 month', d)` of 1 July starts on 30 June if the query also puts a time in a bucket. With an origin in winter, `DATE_BIN`
then puts a Monday in summer in the week before. 0.3.0 has it in every query.

**Found by** the fix for [sql_bucket_of_a_date_misses_bucket_of_a_time](sql_bucket_of_a_date_misses_bucket_of_a_time.md), whose cost it is.

**Cause.** A time's bucket ignores the zone, and a date is a midnight in the zone. A date's bucket cannot both be a date and equal a time's.

**Tried.** [sql_time_bucket_moves_a_date](sql_time_bucket_moves_a_date.md) made every bucket of a date a date. Then none equalled a time's, which was worse. It was not tried
to move only those buckets that really meet a time's, which needs them to be followed through the plan.

**Fix.** Buckets of days and months are now cut in the query's zone, for times too, so a date's and a time's are equal. See [SQL's types](../sql-types.md).

**Test.** `testing/bugs/repro/sql_bucket_of_a_date_moves_beside_bucket_of_a_time.py`.
