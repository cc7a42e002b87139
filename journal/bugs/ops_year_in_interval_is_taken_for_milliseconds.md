# A year in an interval was taken for milliseconds

**How it showed.** Deleting `2026/2026-07-01` removed all earlier history.

**Found by** an independent test of the operator's tools.

**Cause.** Any whole number was read as epoch milliseconds.

**Fix.** The one reader of intervals refuses a number that is a year, a date without hyphens, or epoch seconds of this century. Refusing every number
before 1979, as for events, was turned down, since tables whose times are small counters use such intervals.

**Test.** The script of this name. `lake.rs` now writes its end of 2,000 ms as a time.

**Cost.** Such an end must be written as a time. Epoch seconds that are also a whole number of hours in milliseconds still pass.
