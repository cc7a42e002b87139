# An order changed the groups of an INSERT

**How it showed.** `GROUP BY id, seen ORDER BY seen` stored a count of 1 for 2, where `seen` had microseconds and was not stored.

**Found by** an independent test of the repairs to keys.

**Cause.** It came with the fix that orders by finer digits. A sort's key was followed like a version, so its digits became a key of the grouping
below.

**Fix.** A time that only orders is followed only through operators that pass it on unchanged (`passes_freely` in `sql/src/typing/fine_times.rs`).

**Test.** Its cases are in `keys_computed_time_drops_microseconds`.

**Cost.** Above a grouping or an `UNNEST`, such a time orders by its milliseconds.
