# `ANY` and `ALL` took a huge string for the nearest long

**How it showed.** `'1e30' > ANY (...)` was false for the greatest long.

**Found by** the checks and reviews of the first fixes; which of them was not recorded.

**Cause.** The guard against that stand-in was only in equalities and in plain comparisons.

**Fix.** Both sides become 128-bit numbers, in which the stand-in is moved beyond the longs.

**Test.** `crates/sql/tests/sql/cases/comparisons.txt`.

**Cost.** Not measured.
