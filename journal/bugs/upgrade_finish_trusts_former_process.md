# `upgrade finish` went by the heartbeat of a node's former process

**How it showed.** A log that had just been rolled back was ready before any coordinator had heard it, and the finish succeeded. The log
then exited, and appends failed until it was upgraded.

**Found by** the check of promise N8, with no fault.

**Cause.** The coordinator accepted any heartbeat of the last 1.5 s.

**Fix.** It waits for a heartbeat from every node that arrives at least one interval after the request, so that one which was on its
way does not count either. A node that is rolled back after that heartbeat refuses to start, as it would after the finish.

**Test.** The script, and `the_end_of_an_upgrade_does_not_go_by_...` in `crates/coordinator/tests/cluster/main.rs`.

**Cost.** `upgrade finish` takes about half a second longer, and 3 s to be refused.
