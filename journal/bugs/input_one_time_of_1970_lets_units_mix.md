# One date of birth in early 1970 let a load mix units

**How it showed.** Beside 1970-02-01 among 65 other dates of birth in microseconds, a load of milliseconds into the same `long` column passed.
A column with an `as`, or with only times of 1962 to 1977, was not compared at all.

**Found by** a review of the fix for `input_one_placeholder_time_lets_units_mix`.

**Cause.** Those microseconds are also the milliseconds of 2054, and one value that seemed to be in the load's unit let it pass.

**Fix.** There is no vote any more (`Told` in `import/src/doubts.rs`). A count can look like a larger unit than its own, but never surely like a smaller
one. So the smallest unit that any stored count is sure of is the column's. If none is sure, the files' own counts must look like the stored ones.
A column that is computed from one time is compared by its results. A query for the stored counts that fails for the moment now fails the load.

**Test.** The script.

**Cost.** More refusals. The first rows of a file are read once more. Nothing is compared for a user who cannot query the column, or for a duration.

**Later.** [Declared units](../loads.md) replaced this fix, and `input_unlike_durations_get_two_units.py` has taken over the script's cases.
