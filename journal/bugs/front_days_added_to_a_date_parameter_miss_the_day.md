# Days that were added to a date parameter missed the day

**How it showed.** In New York, `d = $1 - INTERVAL '7 days'` found nothing across a change of the clocks. Nor did `d = TIME_FLOOR(d, 'P1M') + INTERVAL '11 days'`.
0.3.0 has it too. With days added on both sides it was new.

**Found by** a tester of the fix for [sql_days_added_to_a_date_miss_the_day](sql_days_added_to_a_date_miss_the_day.md).

**Cause.** A parameter of the type `date` reached the planner as a time. And only `DATE_TRUNC` was known to round a date to a date.

**Fix.** `crates/api/src/postgres/arguments.rs` writes a cast to `DATE` around such a parameter, so it means what its literal means. `CEIL`, `TIME_FLOOR` and
`TIME_CEIL` to whole days keep a date a date, unless they name a zone or have a time for their origin.

**Test.** `testing/bugs/repro/front_days_added_to_a_date_parameter_miss_the_day.py`.

**Cost.** The text of a query with such a parameter is copied once more. The parameter's own text is now its day, also in UTC.
A query of PostgreSQL's catalog refuses it. There it was read as a number of milliseconds.
