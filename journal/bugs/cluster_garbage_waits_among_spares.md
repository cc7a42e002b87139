# A spare copy whose segment became garbage stayed on its server until the next audit

**How it showed.** By reading. Audits come every 10 s plus 20 ms for each file, so on a server of over 30,000 files a copy with erased rows could
outlast the `--garbage-grace` that erasure.md promises.

**Found by** the checks and reviews of the first fixes; which of them was not recorded.

**Cause.** [Spare copies wait in a queue](cluster_returning_server_storm.md), and only an audit looked whether they were still in use. No release has this bug.

**Fix.** A segment that leaves the catalog takes its spares out of the queue (`coordinator/src/placement/surplus.rs`).

**Test.** `spare_copies_that_become_garbage_...` in `coordinator/tests/storms`.

**Cost.** One look-up for each server when a segment leaves the catalog. Not measured.
