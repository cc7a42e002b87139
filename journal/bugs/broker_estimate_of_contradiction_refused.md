# An estimate with contradictory conditions was refused

**How it showed.** `shop = 's2' AND shop <> 's2'` got `not_estimable`.

**Found by** the search for bugs at 665e1bf.

**Cause.** The optimizer left no table in the plan, and the estimator took that for a form that it cannot estimate.

**Fix.** A plan that reads no table is answered exactly.

**Test.** The script.

**Cost.** None.
