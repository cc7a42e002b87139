# Unlike durations of separate loads can get two units (open)

**How it showed.** A column of `got - sent` took 900 ms from a Parquet file in milliseconds, and then 20 ms as 20,000 from one in microseconds.

**Found by** the author of the fix for [input_durations_get_two_units](input_durations_get_two_units.md).

**Cause.** A column records no unit. That fix compares sizes, and 20,000 ms is as likely after 900 ms as 20 ms is.

**Why it stays.** No rule on sizes can tell those apart. The catalog would have to record each load's units, and follow renames, replacements and
rollbacks with them. That was not tried.

**Test.** `testing/bugs/repro/input_unlike_durations_get_two_units.py`, which is expected to fail.

**Cost.** None.
