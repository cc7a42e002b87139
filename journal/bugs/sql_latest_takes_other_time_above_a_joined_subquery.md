# Latest takes other time above a joined subquery

**How it showed.** `LATEST(cost)` still goes by the users' time if the join is in a `WITH` query of its own.

**Found by** an independent check of the fixes.

**Cause.** The check ran only in a `SELECT` that has the join itself, and compared the names of relations. Above an alias both have the same.

**Fix.** Every `SELECT` with such a call is checked. `joins_other_time` follows the value and the time down to the join at which they met, and refuses
if the value's side has left out a time of its own. Refusing every value from another table than the time was turned down: a subquery that sees both
times and selects one has chosen, as views of enriched events do.

**Test.** The script of this name.

**Cost.** Such a query over a subquery or a view is now refused, as it is directly above the join. `LATEST_BY(x, __time)` gives its old answer.
