# A drain without room never ended, and nothing said so

**How it showed.** The only server that could take a draining server's segments was full. The drain did not end, the cluster called itself
settled, and the draining server had no problem.

**Found by** a review of [the fix for a drain beside a lost server](cluster_drain_behind_lost_server.md).

**Cause.** A move that waits for a server does not count as due, and was reported nowhere.

**Fix.** The draining server's `problem` says so, whatever the move waits for. Ending the drain with fewer copies was turned down, since room
may be made. The cluster is still settled, since nothing will move until an operator acts.

**Test.** `testing/bugs/repro/cluster_drain_without_room_says_settled.py`.

**Cost.** None.
