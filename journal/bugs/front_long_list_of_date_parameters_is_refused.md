# A long list of date parameters was refused

**How it showed.** `d IN ($1, …)` with 4,500 dates had too many terms.

**Found by** a tester of the fix for [front_days_added_to_a_date_parameter_miss_the_day](front_days_added_to_a_date_parameter_miss_the_day.md), which had caused it.

**Cause.** A cast was written around each, so the list was no longer one of plain values.

**Fix.** The dates with which an `IN` list begins get no cast (`skip_typed_dates` in `crates/api/src/postgres/arguments.rs`).

**Test.** `testing/bugs/repro/front_long_list_of_date_parameters_is_refused.py`.

**Cost.** None.
