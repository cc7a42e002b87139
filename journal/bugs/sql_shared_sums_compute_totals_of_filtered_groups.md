# Shared sums computed a total that nobody read

**How it showed.** A cast failed in a group that the only reader of its sum had left out.

**Found by** an independent test of the fixes.

**Cause.** It came with the fix of `sql_with_query_rounds_differently_in_its_uses`, which made each copy compute the totals of all.

**Fix.** If the copies turn out to differ, the plan is optimized again, and totals that can fail stay with the copies that need them.

**Test.** The script of this name.

**Cost.** Planning only. Not measured.
