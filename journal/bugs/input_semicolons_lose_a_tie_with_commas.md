# Semicolons lost a tie with commas in a CSV header

**How it showed.** With `--fixed-time`, `name;price, EUR` and `tea;1,5` were loaded as `tea;1` and 5, without a note. Two such files with a column of times were refused.

**Found by** a tester of the fix for TSV with commas in its header.

**Cause.** `delimiter` in `crates/import/src/input/csv.rs` went by the header alone, and commas won that tie.

**Fix.** Semicolons win that tie if the first record has as many of them.

**Test.** `testing/bugs/cases/input_semicolons_lose_a_tie_with_commas.yaml`.

**Cost.** None.
