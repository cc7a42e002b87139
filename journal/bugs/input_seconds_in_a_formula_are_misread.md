# Epoch seconds that only go into a formula are taken for 1970

**How it showed.** A load stored the year 1970, and 1972 for a time plus 730 days.

**Found by** a tester of the fix for [input_one_odd_number_lets_seconds_pass](input_one_odd_number_lets_seconds_pass.md), which had opened it again.

**Cause.** `crates/decode/src/shaper.rs` doubts a number only if its row stores a time within a year of it, so that an `as` may convert seconds.

**Fix.** A number also counts if a stored column's value, or the `where` that kept its row, follows from it as a time. `crates/decode/src/time_uses.rs`
tells that from the formulas. One that multiplies its count by 1,000, or makes a time of it in another way, converts it.

**Test.** The script.

**Cost.** More refusals, which a `format` settles. A formula that converts seconds in a way that is not recognised needs `epoch_ms`.
