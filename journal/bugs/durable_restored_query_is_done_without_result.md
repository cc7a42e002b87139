# A restored query was `done`, but had no result

**How it showed.** After a backup and a restore by the guide, the query's state was `done`, and each request for its result got a 503.

**Found by** a tester of restores.

**Cause.** The query's record is in the catalog, but its result is under `results/`, which a backup leaves out. A missing file counted as a passing fault.

**Fix.** The leader already listed `results/`, to delete what no record names. It now also forgets the finished queries whose results that listing
lacks, and lists first when it begins to lead. Doing it in the takeover would have missed results that are lost in other ways, such as by a bucket's
rule of expiry. Doing it at a broker's failed read would have let one spurious 404 destroy a result.

**Test.** The script.

**Cost.** One listing for each change of leader.
