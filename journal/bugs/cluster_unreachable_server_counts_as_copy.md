# A server that nobody could reach counted as a copy

**How it showed.** With its port blocked, a server stayed `up` without a problem, and its segments were not copied.

**Found by** the search for bugs at 665e1bf.

**Cause.** Liveness went by heartbeats alone.

**Fix.** The leader pings the servers every 2 s. One that has not answered for the grace period is lost, and the status says why.

**Test.** `testing/bugs/repro/cluster_unreachable_server_counts_as_copy.py`.

**Cost.** A ping for each server every 2 s. If only the leader cannot reach a server, its segments are copied needlessly.
