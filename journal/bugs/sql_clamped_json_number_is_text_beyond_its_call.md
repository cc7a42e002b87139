# A clamped JSON number was text beyond its call

**How it showed.** `LEAST(v, 50)` made 50 of 9, where `v` was a subquery's `GREATEST(JSON_VALUE(...), 0)`.

**Found by** an independent test of queries.

**Cause.** Only the comparison knew that result for a JSON scalar, and the subtypes did not.

**Fix.** It has the subtype, and the special case is gone. Arithmetic and sums read it as they read a bare `JSON_VALUE`.

**Test.** The script of this name.

**Cost.** None.
