# A restored query is `done`, but has no result (open)

**How it showed.** After a backup and a restore by the guide, the query's state was `done`, and each request for its result got a 503.

**Found by** a tester of restores.

**Cause.** The query's record is in the catalog, but its result is under `results/`, which a backup leaves out. A missing file counts as a passing fault.

**Why it stays.** No fix was tried. It was shown too late to make and check one.

**Test.** `testing/bugs/repro/durable_restored_query_is_done_without_result.py`, which is expected to fail.

**Cost.** None.
