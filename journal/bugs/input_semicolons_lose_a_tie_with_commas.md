# Semicolons lose a tie with commas in a CSV header (open)

**How it showed.** With `--fixed-time`, `name;price, EUR` and `tea;1,5` were loaded as `tea;1` and 5, without a note. Two such files with a column of times were refused.

**Found by** a tester of the fix for TSV with commas in its header.

**Cause.** `delimiter` in `crates/import/src/input/csv.rs` goes by the header alone, and commas win that tie.

**Why it stays.** No fix was tried. It was shown too late to make and check one.

**Test.** `testing/bugs/repro/input_semicolons_lose_a_tie_with_commas.py`, which is expected to fail.

**Cost.** None.
