# Separate loads mixed the units of dates of birth

**How it showed.** Milliseconds and then microseconds were loaded into a `long` column whose times were mostly before 1990, or were 9999-12-31.

**Found by** a review of [the fix for separate loads](input_loads_mix_time_units.md).

**Cause.** A stored value told its unit only from 1990 to 2199.

**Fix.** It does so from 1800 on, except [near 1970](input_one_placeholder_time_lets_units_mix.md), and on the last day of 9999.

**Test.** The script.

**Cost.** More refusals.

**Later.** [Declared units](../loads.md) replaced this fix, and `input_unlike_durations_get_two_units.py` has taken over the script's cases.
