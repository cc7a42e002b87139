# One load stored the same Parquet time as three different longs

**How it showed.** Files with milliseconds, microseconds and nanoseconds went into one `long` column, each as its own count.

**Found by** a tester of the clients and of loads.

**Cause.** A `long` column takes a time's count and drops its unit.

**Fix.** A load is refused if its files give a `long` column times in different units. The guide now says that the unit is the file's. Converting to one
unit would have set new rows apart from those that are stored already, and from a topic's.

**Test.** The script.

**Cost.** A new refusal. Separate loads were not compared until the fix of [input_loads_mix_time_units](input_loads_mix_time_units.md).

**Later.** [Declared units](../loads.md) replaced this fix, and `input_unlike_durations_get_two_units.py` has taken over the script's cases.
