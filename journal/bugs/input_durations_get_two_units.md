# Separate loads can give a computed duration two units

**How it showed.** A `long` column with `sent - 1704067200000` took one Parquet file in milliseconds and then one in microseconds, and had two values
for one time.

**Found by** the author of the fix for [input_computed_offset_refuses_same_unit](input_computed_offset_refuses_same_unit.md).

**Cause.** The unit of stored values is told by their size, which says nothing for a duration. Since that fix, durations are not compared.

**Fix.** `crates/import/src/durations.rs` computes a file's first rows as if it had each other unit too. The load is refused if such results fit the stored
values far better than its own. That holds for `double` columns too. A remainder of a minute, hour, day or week is refused in any unit but that of its divisor.

**Test.** The script.

**Cost.** The first rows are read six times, and there is a small query for each such column. A difference of two times is refused in the same unit if its three
quartiles are all 200 to 5,000 times the stored ones, or that much less, as in another unit. What sizes cannot tell stays open:
[input_unlike_durations_get_two_units](input_unlike_durations_get_two_units.md).

**Later.** [Declared units](../loads.md) replaced this fix, and `input_unlike_durations_get_two_units.py` has taken over the script's cases.
