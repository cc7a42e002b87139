# An inner pair that is an array is lost from an inferred list (open)

**How it showed.** `{"kvlistValue": {"values": [["b", 77]]}}` was stored as `{}`.

**Found by** a tester of the fix for [input_inferred_pairs_lose_array](input_inferred_pairs_lose_array.md).

**Cause.** `PairValue::of` in `crates/import/src/infer/profile.rs` takes an array for a pair, and the decoder leaves out a pair that is no object.

**Why it stays.** No fix was tried, for lack of time.

**Test.** `testing/bugs/repro/input_inferred_nested_pair_as_array_is_lost.py`, which is expected to fail.

**Cost.** None.
