# Separate loads stored the same Parquet time as different longs

**How it showed.** A file with milliseconds and then one with microseconds were loaded into one `long` column.

**Found by** a review of the fix for [input_long_column_mixes_time_units](input_long_column_mixes_time_units.md).

**Cause.** A column records no unit, and only the files of one load were compared.

**Fix.** Such a load reads up to 1,000 of the column's values outside the time that it replaces. It is refused if most of them are times from 1990
to 2199 in another unit, and none is in its own. A unit in the catalog would not have covered the rows that are stored already.

**Test.** The script.

**Cost.** One small query for each such column, and a new refusal. Nothing is compared if the column has an `as`, or if that query fails, as it
does for a user who may only write.

**Later.** [Declared units](../loads.md) replaced this fix, and `input_unlike_durations_get_two_units.py` has taken over the script's cases.
