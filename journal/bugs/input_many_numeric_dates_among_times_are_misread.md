# Many numeric dates among other times were stored in 1970

**How it showed.** An inferred table stored 30 cells of 20240305, or of epoch seconds, among 70 ISO times in 1970. Two such cells were refused.

**Found by** a review of [the fix for dates that are written as numbers](input_dates_as_numbers_are_still_misread.md).

**Cause.** If no format fitted nine tenths of the values, inference looked for strays only beside epoch milliseconds. And it no longer counted
ISO times at all once 21 numbers had come before them.

**Fix.** It looks for strays beside ISO times too, and counts those wherever they stand (`import/src/infer/times.rs`).

**Test.** The script, and `numbers_among_times_are_refused_whatever_their_share_and_order`.

**Cost.** New refusals. Such a file must write all its times alike.
