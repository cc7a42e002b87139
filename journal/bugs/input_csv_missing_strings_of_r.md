# R's missing strings were loaded as the text `NA`

**How it showed.** A file of `write.csv` had `NA` in its string columns, where 0.3.0 had stored null.

**Found by** the checks and reviews of the first fixes; which of them was not recorded.

**Cause.** The fix for Namibia kept every marker among strings, though R tells the two apart: it quotes all text, and never a missing value.

**Fix.** If a file quotes its header and all the text of its first 10,000 records, a marker without quotes is null.

**Test.** `a_marker_without_quotes_is_null_in_a_file_that_quotes_all_text` in `import/tests/infer.rs`.

**Cost.** Those records are read once more.
