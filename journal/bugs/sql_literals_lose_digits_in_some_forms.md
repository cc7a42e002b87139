# Large literals lost digits in some comparisons

**How it showed.** `9007199254740993.0` equalled its neighbour in `BETWEEN SYMMETRIC`, in a simple `CASE` and on the left of `IN`.

**Found by** the checks and reviews of the first fixes; which of them was not recorded.

**Cause.** Only some operands were given their digits to carry.

**Fix.** All are, and those forms become plain comparisons.

**Test.** `crates/sql/tests/sql/cases/comparisons.txt`.

**Cost.** None.
