# Guard of a subquery ends one level up

**How it showed.** A condition on a cast fails on a row that a subquery has left out, if the cast is in a further subquery between the two.

**Found by** an independent check of the fixes.

**Cause.** Four. A condition on a column was not known to stand for the cast that computes it, so there was no guarded attempt. `HAVING` was never held
above its grouping. A bare `UNNEST` did not count as dropping rows. And a cast that was moved to a constant failed in planning, which was not tried again.

**Fix.** `may_fail_below` follows a column to the expression that gives it. The guarded plan keeps such a condition above the outermost subquery or grouping.
A first plan that fails is made again with guards.

**Test.** The script of this name.

**Cost.** A query that cannot be planned is planned twice. An export, which starts guarded, computes such conditions after its join.
