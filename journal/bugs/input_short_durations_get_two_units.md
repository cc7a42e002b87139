# Durations with a median of 1 got two units

**How it showed.** With `(got - sent) / 1000` and durations of 1 to 3 s, a later file in microseconds was taken, and the greatest went from 3 to 3,100.

**Found by** a tester of the fix for [input_bounded_duration_refuses_same_unit](input_bounded_duration_refuses_same_unit.md), which had caused it.

**Cause.** A result whose median stays when the counts are halved was taken for a bound. Zeros are left out, so a median of 1 stays too.

**Fix.** It is a bound only if as many results stay other than 0 (`crates/import/src/durations.rs`).

**Test.** `testing/bugs/repro/input_short_durations_get_two_units.py`.

**Cost.** None.

**Later.** [Declared units](../loads.md) replaced this fix, and `input_unlike_durations_get_two_units.py` has taken over the script's cases.
