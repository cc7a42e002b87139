# Segments that waited for one server held up all others

**How it showed.** With over 256 segments waiting for a server with a full disk, no older segment moved.

**Found by** the search for bugs at 665e1bf.

**Cause.** Each call of repair began at the newest segment, and ended after 256 that could not move.

**Fix.** A segment that waits for a server which has just failed leaves the queue for 3 s. Only those that wait for a rate limit
keep their place (`Step` in `placement/moves.rs`).

**Test.** `testing/bugs/repro/cluster_full_disk_stops_all_moves.py`.

**Cost.** None.
