# The end of 9999 in a zone turned a long column's unit

**How it showed.** Beside one 9999-12-31 23:59:59 of New York, a `long` column of milliseconds refused milliseconds and took microseconds.

**Found by** a review of the fix for `input_one_time_of_1970_lets_units_mix`, which caused the refusal.

**Cause.** In UTC that time is in the year 10000. It was no placeholder then, and so surely microseconds of 1978.

**Fix.** The years 1 to 9999 have a day of slack at each end, in `types/src/time_numbers.rs`.

**Test.** The script.

**Cost.** None.

**Later.** [Declared units](../loads.md) replaced this fix, and `input_unlike_durations_get_two_units.py` has taken over the script's cases.
