# A slow piece was hedged to every server, so a query that kills its node after a moment took all servers down, and not two

**How it showed.** Each server was killed once it had worked on the one piece for 0.3 s, and all four died.

**Found by** the checks and reviews of the first fixes; which of them was not recorded.

**Cause.** A hedge's own request was hedged again, and the quarantine counted only a node that was asked *after* another had gone.

**Fix.** Each attempt knows the earlier requests for its pieces (`broker/src/gather/exposure.rs`). Once two nodes have a piece or have gone with it,
a third is asked only if neither is working on it, and two that have gone quarantine the scan in whatever order they were asked. Time alone cannot tell
a costly scan from [two servers that hang](cluster_two_hung_servers.md), so the broker asks them. A node answers from what the kernel says of its
scan threads (`scan/src/pool/activity.rs`).

**Test.** `cluster_hedges_spread_deadly_query.py`, and the test in `activity.rs`.

**Cost.** There is a new request, `GetProgress`. Until the upgrade is finished it is not sent, and hedges spread as before, as they do on other systems than Linux.
A hedge is preceded by a ping. If both holders are slow, a third node is asked later, or not at all while one of them works. If a fault
ends two nodes at the moment when both have the same hedged piece, that scan gets 503 for 5 s. Nodes that had stalled and
resume were [dealt with later](cluster_resumed_nodes_spread_deadly_query.md). With two or three of four servers frozen, the slowest query took 0.6 s in place of 0.3 s.
