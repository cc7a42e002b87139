# A panel that compares periods overloaded an idle broker

**How it showed.** Its refreshes got 429s, although it was answered without the cache.

**Found by** the independent search for bugs at 92073b48.

**Cause.** Each period had a reservation of its own, and together they filled the memory for merging. Only `too_large` led back to one pass.

**Fix.** That is now the error [for a query's own scans](live_scans_of_one_query_overload_idle_broker.md).

**Test.** The script of this name.

**Cost.** Not measured.
