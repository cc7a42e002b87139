# An inner pair that is an array is lost from an inferred list

**How it showed.** `{"kvlistValue": {"values": [["b", 77]]}}` was stored as `{}`.

**Found by** a tester of the fix for [input_inferred_pairs_lose_array](input_inferred_pairs_lose_array.md).

**Cause.** `PairValue::of` in `crates/import/src/infer/profile.rs` takes an array for a pair, and the decoder leaves out a pair that is no object.

**Fix.** Inference takes only an object for a pair, at any depth. A list with any other stays an array.

**Test.** The script.

**Cost.** None.
