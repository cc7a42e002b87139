# A zone whose last disk failed left segments with one copy

**How it showed.** With two zones, one server of a zone was lost and the other's file system was full. 15 of 30 segments kept one copy
beside two servers with room, and a drain in that zone never ended. So did 28 of 30 when a zone's only server came back on a failed disk.

**Found by** the checks and reviews of the first fixes; which of them was not recorded.

**Cause.** Repair turned to another zone only if the servers of the right one had reached their `--disk-capacity`, and never for a copy
that a server had lost.

**Fix.** Every missing copy may go to any zone while each server of the right zones is full or has failed its last move.

**Test.** `a_zone_whose_last_disk_fails_keeps_no_segment_at_one_copy` in `crates/coordinator/tests/storms`.

**Cost.** After a passing failure of a zone's only server, some copies are made in the same zone and then moved.
