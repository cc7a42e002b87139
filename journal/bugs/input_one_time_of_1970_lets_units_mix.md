# One date of birth in early 1970 lets a load mix units (open)

**How it showed.** Beside 1970-02-01 among 65 other dates of birth in microseconds, a load of milliseconds into the same `long` column passed.

**Found by** a review of the fix for `input_one_placeholder_time_lets_units_mix`.

**Cause.** Those microseconds are also the milliseconds of 2054. In `crates/import/src/doubts.rs`, one value that seems to be in the load's
unit lets it pass.

**Why it stays.** No fix was built, for lack of time.

**Test.** `testing/bugs/repro/input_one_time_of_1970_lets_units_mix.py`, which is expected to fail.

**Cost.** None.
