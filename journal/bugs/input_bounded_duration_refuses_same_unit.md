# A duration with a bound refused a file in the same unit

**How it showed.** A column of `LEAST(got - TIMESTAMP_TO_MILLIS(__time), 1000)` refused a second Parquet file in milliseconds. No release did that.

**Found by** a test of the fix for [input_durations_get_two_units](input_durations_get_two_units.md).

**Cause.** In another unit every result is the bound, which was nearer to the stored values than the file's own results.

**Fix.** Another unit does not count if the median of its results stays when the counts are halved.

**Test.** `testing/bugs/repro/input_bounded_duration_refuses_same_unit.py`.

**Cost.** The first rows are read eleven times, and not six. Stored values that are mostly a bound or a placeholder tell no unit.

**Later.** [Declared units](../loads.md) replaced this fix, and `input_unlike_durations_get_two_units.py` has taken over the script's cases.
