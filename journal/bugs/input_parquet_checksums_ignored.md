# A damaged Parquet file is loaded with wrong values, although its pages have checksums that show the damage

**Open.** No fix has been tried yet. It was found by loading files with flipped bits.

**Test.** `testing/bugs/repro/input_parquet_checksums_ignored.py`, which is expected to fail. Its first lines give the promise, the suspected cause and the right behaviour.
