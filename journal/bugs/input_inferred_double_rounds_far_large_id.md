# A large id far down in a Parquet file without statistics is rounded

**How it showed.** A load of two Parquet files into a new table rounded the id 2^60 + 1 of row 2,001, without a note.

**Found by** a tester of the fix for [input_inferred_double_rounds_large_ids](input_inferred_double_rounds_large_ids.md), whose rest it is.

**Cause.** Inference looks for large integers only in a file's first 1,000 rows and in its statistics of int64.

**Fix.** A load refuses any whole number that its `double` column would round, in every row ([loads](../loads.md)).

**Test.** `testing/bugs/repro/input_inferred_double_rounds_far_large_id.py`, and `crates/import/tests/loads.rs`.

**Cost.** One comparison for each integer that goes into a double.
