# Separate loads can give a computed duration two units (open)

**How it showed.** A `long` column with `sent - 1704067200000` took one Parquet file in milliseconds and then one in microseconds, and had two values
for one time.

**Found by** the author of the fix for [input_computed_offset_refuses_same_unit](input_computed_offset_refuses_same_unit.md).

**Cause.** The unit of stored values is told by their size, which says nothing for a duration. Since that fix, durations are not compared.

**Fix.** None was tried, for lack of time. The bug is open.

**Test.** `testing/bugs/repro/input_durations_get_two_units.py`, which is expected to fail.
