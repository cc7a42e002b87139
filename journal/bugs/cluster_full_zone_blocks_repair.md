# A full zone left segments with one copy

**How it showed.** A lost server's segments kept one copy, though the other zone had room.

**Found by** the search for bugs at 665e1bf.

**Cause.** Repair insisted on a zone without a copy, even if all its servers were full.

**Fix.** It then makes the copy in any zone. That copy is moved when another zone has room.

**Test.** `testing/bugs/repro/cluster_full_zone_blocks_repair.py`.

**Cost.** Both copies may be in one zone meanwhile.
