# Arrays held intervals as text

**How it showed.** `ARRAY[INTERVAL '10' DAY] < ARRAY[INTERVAL '9' DAY]` held.

**Found by** the checks and reviews of the first fixes; which of them was not recorded.

**Cause.** An element of a type that arrays lack became a string.

**Fix.** An interval is its milliseconds there, as a time is.

**Test.** `crates/sql/tests/sql/cases/durations.txt`.

**Cost.** Such an array is shown with numbers.
