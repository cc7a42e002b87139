# More dates that are written as numbers were stored as other times

**How it showed.** An inferred table stored 2024030508 in 2034, 202403050815 in 1976, and one 20240305 among other times in 1970.

**Found by** a review of [the fix for misread times](input_times_are_misread.md).

**Cause.** Inference knew only two such patterns, and looked for strays only among the units of epoch times.

**Fix.** It knows all from `yyyyMM` to `yyyyMMddHHmmss`, and a load's check of a table file uses the same list. It asks for the format if a few such
numbers stand among other times, or if most could be hours as well as epoch seconds.

**Test.** The script, and `numbers_that_look_like_epoch_seconds_need_a_format`.

**Cost.** New refusals, which a format settles.
