# Epoch seconds that only go into a formula are taken for 1970 (open)

**How it showed.** A load stored the year 1970, and 1972 for a time plus 730 days.

**Found by** a tester of the fix for [input_one_odd_number_lets_seconds_pass](input_one_odd_number_lets_seconds_pass.md), which had opened it again.

**Cause.** `crates/decode/src/shaper.rs` doubts a number only if its row stores a time within a year of it, so that an `as` may convert seconds.

**Why it stays.** No fix was tried, for lack of time. It could doubt every number, but for one whose row stores a time near a thousand times as much.

**Test.** `testing/bugs/repro/input_seconds_in_a_formula_are_misread.py`, which is expected to fail.

**Cost.** None.
