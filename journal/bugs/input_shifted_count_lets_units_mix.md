# A time less a small correction can get two units

**How it showed.** Two loads of Parquet stored milliseconds and microseconds in a `long` column of `sent - skew`.

**Found by** a tester of the fix for [input_computed_offset_refuses_same_unit](input_computed_offset_refuses_same_unit.md), which had opened it again.

**Cause.** `makes_a_duration` in `crates/import/src/doubts.rs` takes every such subtraction for a duration, whose unit is not compared.

**Fix.** That of [input_durations_get_two_units](input_durations_get_two_units.md).

**Test.** The script.

**Cost.** See there.

**Later.** [Declared units](../loads.md) replaced this fix, and `input_unlike_durations_get_two_units.py` has taken over the script's cases.
