# A query was refused for memory that its own other request held

**How it showed.** The script was written to test that partitions go to another node when one cannot store the groups that it has
fetched, as they did. But for five of thirteen sizes it got 429 on an idle cluster, once the bad node had failed its own scan.

**Found by** the checks and reviews of the first fixes; which of them was not recorded.

**Cause.** The failed node's pieces went to the other server while that one still scanned its own. Each of the two requests took the
other's memory for another query's. A hedge, or the scans of a join, can meet in the same way.

**Fix.** A pool knows which query a scan or a reduction belongs to. One that is refused beside another part of its query waits until
the others have ended, and runs once more (`scan/src/pool/memory.rs`).

**Test.** The script, and `scans_of_one_query_take_turns_if_they_do_not_fit_together`.

**Cost.** Each scan takes one more lock. In overload, a part of such a query may be tried twice. Not measured.
