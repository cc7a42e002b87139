# Unlike durations of separate loads can get two units

**How it showed.** A column of `got - sent` took 900 ms from a Parquet file in milliseconds, and then 20 ms as 20,000 from one in microseconds.

**Found by** the author of the fix for [input_durations_get_two_units](input_durations_get_two_units.md).

**Cause.** A column records no unit. That fix compares sizes, and 20,000 ms is as likely after 900 ms as 20 ms is.

**Fix.** No rule on sizes can tell those apart. A `long` column now declares its unit as a `format`, and a load converts to it or refuses ([loads](../loads.md)).

**Test.** `testing/bugs/repro/input_unlike_durations_get_two_units.py`, and `crates/import/tests/loads.rs`.

**Cost.** Tables that load Parquet's timestamps into a `long` need that format once.
