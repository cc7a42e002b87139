# One time such as 0001-01-01 let a load mix units

**How it showed.** Beside one such value, microseconds were loaded into a `long` column of milliseconds. A column of only such times refused a
second load in the same unit.

**Found by** a tester of [the fix for dates of birth](input_loads_mix_units_of_unlikely_times.md), with which it came.

**Cause.** Those milliseconds are also the microseconds of 1968 or 1971, and one value that seems to be in the load's unit lets it pass.

**Fix.** A count tells no unit in which it is within eight years of 1970, since it may then be any time in a larger unit. The majority is taken
among the counts that do tell.

**Test.** The script.

**Cost.** A column whose sampled times all lie in 1962 to 1977 tells nothing, so its unit is not compared.

**Later.** [Declared units](../loads.md) replaced this fix, and `input_unlike_durations_get_two_units.py` has taken over the script's cases.
