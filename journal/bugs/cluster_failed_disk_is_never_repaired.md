# Copies that a server could not write again were never made elsewhere

**How it showed.** A server came back on a disk that was too small. Its segments stayed at one copy beside three healthy servers.

**Found by** the search for bugs at 665e1bf.

**Cause.** Repair asked that server to restore them, however often that failed.

**Fix.** If the last move to a server has failed, or it is full, the copies that it lacks go to another server that can take them.
Other repairs choose it last. See also [cluster_full_disk_stops_all_moves](cluster_full_disk_stops_all_moves.md).

**Test.** `testing/bugs/repro/cluster_failed_disk_is_never_repaired.py`.

**Cost.** After a passing failure, some copies move that could have been restored, and balancing later moves as many back.
