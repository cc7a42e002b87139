# A young asynchronous query was not taken over

**How it showed.** Its broker died 0.3 s after the 202, and it failed a minute later.

**Found by** the independent search for bugs at 92073b48.

**Cause.** It was saved only after a second.

**Fix.** An asynchronous query is saved before its 202, and its receipt is in the commit that records that. If that commit's outcome is
unknown, the query runs.

**Test.** The script of this name.

**Cost.** Each start waits for a second commit, and for a copy of the catalog in deep storage, which can take seconds in a large cluster.
None starts while deep storage is away. Saving only the request was turned down, since a takeover would then read another version. Not
measured.
