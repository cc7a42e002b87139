# A letter before a time in milliseconds was taken for stray quotes

**How it showed.** The record `"Hi Bob,\nthanks,\nAnn",1704067200000` was refused. It came with the fix of
[input_csv_stray_quote](input_csv_stray_quote.md), and no release had it.

**Found by** the checks and reviews of the first fixes; which of them was not recorded.

**Cause.** A number may be no time, so a line with an empty cell in its place counted as a record.

**Fix.** The check is told which column has the time. Inference, which has no table yet, takes the first that is named like one.

**Test.** The script, and the tests in `import/src/input/cells.rs`.

**Cost.** None.
