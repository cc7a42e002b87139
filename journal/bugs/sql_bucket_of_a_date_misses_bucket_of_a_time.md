# The bucket of a date missed the bucket of a time

**How it showed.** In New York, `TIME_BUCKET('1 month', __time) = TIME_BUCKET('1 month', CURRENT_DATE)` matched nothing.

**Found by** a tester of the fix for [sql_time_bucket_moves_a_date](sql_time_bucket_moves_a_date.md), which had caused it.

**Cause.** That fix starts a date's bucket at midnight in the zone, and a time's starts at midnight in UTC.

**Fix.** In a query that also puts times in buckets, a date's bucket starts where a time's does. Without an origin it is still chosen by the date's day.

**Test.** `testing/bugs/cases/sql_bucket_of_a_date_misses_bucket_of_a_time.yaml`.

**Cost.** In such a query, the bucket's start is shown as that of a time is, which west of Greenwich is on the day before. With an origin, a date there counts
as its midnight, as in PostgreSQL's `date_bin`, so a change of the clocks can move it to the bucket before. That is the open bug
[sql_bucket_of_a_date_moves_beside_bucket_of_a_time](sql_bucket_of_a_date_moves_beside_bucket_of_a_time.md).
