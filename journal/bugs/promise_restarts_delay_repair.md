# After a few short restarts, a dead server's segments were not copied for many times --repair-grace

**How it showed.** After four restarts, a server with a grace of 10 s was `lost` only after 162 s.

**Found by** the search for bugs at 665e1bf.

**Cause.** Each absence doubled that server's grace, to damp flapping nodes.

**Fix.** A server is always lost after the grace, and its repair always begins then. Absences within the grace change nothing about that. Each return from being
*lost* halves the pace at which its copies are replaced, at most four times, until it has been silent for the grace doubled as often
(`coordinator/src/placement/damping.rs`). A segment whose other copy is out of reach too is not slowed, and nor is the repair of other servers.

Keeping the surplus copies would not do. In the test of flapping, fifteen absences outlast the grace by 13 s each, and at full pace each copies another 1.4% of the server.

**Test.** `promise_restarts_delay_repair.py`, and `repair_begins_after_the_grace_...` in `coordinator/tests/storms`. The test of flapping is unchanged.

**Cost.** A node that keeps outlasting its grace moves more than before, at a sixteenth of the pace of repair.
