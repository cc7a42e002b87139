# `NA` for Namibia was loaded as null

**How it showed.** In a CSV file that also had `NA` for missing numbers.

**Found by** the checks and reviews of the first fixes; which of them was not recorded.

**Cause.** A marker that was seen among numbers became null among strings too.

**Fix.** Among strings only `\N` does. The others stay, with a note that names `--null`.

**Test.** `import/tests/infer.rs`.

**Cost.** Files that do not quote all their text need `--null NA` for the nulls of their string columns.
