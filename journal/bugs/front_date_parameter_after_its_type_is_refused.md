# `DATE $1` was a syntax error

**How it showed.** Over the PostgreSQL protocol, `DATE $1` and `TIMESTAMP $1` failed with a date.

**Found by** a tester of the fix for [front_days_added_to_a_date_parameter_miss_the_day](front_days_added_to_a_date_parameter_miss_the_day.md), which had caused it.

**Cause.** A cast was written around each date parameter, also after the name of a type.

**Fix.** Such a parameter gets no cast (`skip_typed_dates` in `crates/api/src/postgres/arguments.rs`).

**Test.** `testing/bugs/repro/front_date_parameter_after_its_type_is_refused.py`.

**Cost.** None.
