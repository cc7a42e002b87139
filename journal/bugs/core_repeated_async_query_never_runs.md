# A repeated asynchronous query never ran

**How it showed.** After `outcome_unknown`, the repeat got a 202 for a query that no broker ran.

**Found by** the independent search for bugs at 92073b48.

**Cause.** The receipt was committed with the lease, and the broker gave up when that commit's reply was lost.

**Fix.** An asynchronous query is saved before its 202, and its receipt is in the commit that records that. If that commit's outcome is
unknown, the query runs.

**Test.** The script of this name.

**Cost.** That of `core_young_async_query_is_not_taken_over`.
