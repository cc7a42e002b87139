# A load stored epoch seconds as times in January 1970

**How it showed.** `1704067200` in a column of times without a `format` became 20 January 1970, without a word.

**Found by** the checks and reviews of the first fixes; which of them was not recorded.

**Cause.** An integer is milliseconds if it can be.

**Fix.** A load is refused if all of a column's first times are numbers that, as seconds, lie in 2008 to 2039 (`import/src/doubts.rs`).
A stream's events are read one by one, and a single number proves no unit, so they stay milliseconds, as documented.

**Test.** `numbers_that_look_like_epoch_seconds_need_a_format` in `import/tests/infer.rs`.

**Cost.** Milliseconds of 14 to 26 January 1970 need the format `epoch_ms`. The start of each file is read once more. Speed not measured.
