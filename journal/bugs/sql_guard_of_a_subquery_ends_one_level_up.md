# Guard of a subquery ends one level up

**How it showed.** A condition on a cast fails on a row that a subquery has left out, if the cast is in a further subquery between the two.

**Found by** an independent check of the fixes.

**Cause.** By reading: `stop_above_subquery` in crates/sql/src/optimizer/guards.rs sees only a filter that is directly above the subquery when the rule comes to
it. One that has just passed a projection or an aggregate seems to go on unseen. `drops_rows_late` also overlooks a bare `UNNEST`.

**Fix.** Open. None has been tried yet.

**Test.** The script of this name, which is expected to fail.

**Cost.** None so far.
