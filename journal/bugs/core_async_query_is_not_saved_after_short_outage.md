# An asynchronous query was never saved after a short outage

**How it showed.** etcd was away just after the start, and no broker could take the query over later.

**Found by** an independent test of the core.

**Cause.** Saving was tried once.

**Fix.** An asynchronous query is saved before its 202, and its receipt is in the commit that records that. If that commit's outcome is
unknown, the query runs.

**Test.** The script of this name.

**Cost.** That of `core_young_async_query_is_not_taken_over`.
