# Epoch seconds among many zeros are stored in 1970 (open)

**How it showed.** An inferred `__time` of 70 epoch seconds and 30 cells of 0, -1 or 20240305 was read as milliseconds.

**Found by** a review of the fix for `input_many_numeric_dates_among_times_are_misread`.

**Cause.** If no format fits nine tenths of the values, `crates/import/src/infer/times.rs` looks for strays only beside ISO times and
milliseconds. The load's own check doubts the unit only if all numbers look like seconds.

**Why it stays.** No fix was built, for lack of time.

**Test.** `testing/bugs/repro/input_seconds_among_zeros_are_misread.py`, which is expected to fail.

**Cost.** None.
