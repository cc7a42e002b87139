# A query failed once its version's files had been deleted

**How it showed.** A join lost a server, and "could not read its rows again". Others came out partial, or passed their deadlines (K38, K39).

**Found by** the simulation: seeds 337103, 337119, 337134, 1317173, 2317161 and 3337202 at 92073b48.

**Cause.** Each had outlasted a `--garbage-grace` of 2 to 5 s. In 3337202, two servers had said that the file was gone, and the query waited twice 10 s for a third that was cut off from deep storage.
The default grace is longer than any query without a lease.

**Fix.** When a server cannot read a file that the newest version no longer has, the query starts again on that version at once (`broker/src/outlived.rs`). A join keeps its place on the servers.
Giving the simulation a longer grace was turned down, since it would then delete few files among its faults.

**Test.** `a_query_whose_files_are_gone_starts_again` in the simulation.

**Cost.** A server's refusal does not say whether the file is gone. So a passing error of deep storage, on a file that has just been replaced, also starts the query again.
