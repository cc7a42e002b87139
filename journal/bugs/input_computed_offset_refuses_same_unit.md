# A computed duration refused files in the same unit

**How it showed.** A `long` column with `sent - 1704067200000` refused the next month's file.

**Found by** a review of the fix for `input_one_time_of_1970_lets_units_mix`, which caused it.

**Cause.** Whatever was computed from one time was taken for a time, so the size of a duration was read as its unit.

**Fix.** A formula that subtracts more than a small constant, or gives a remainder, makes a duration. Those are not compared with the stored values.

**Test.** The script.

**Cost.** Separate loads can give such a column two units, as in 0.3.0. The files of one load must still agree.

**Later.** [Declared units](../loads.md) replaced this fix, and `input_unlike_durations_get_two_units.py` has taken over the script's cases.
