# A server that began to hang while it merged partitions made the group-by run into its deadline

**How it showed.** With one of three servers' scan threads stopped in the last stage, a query that had 60 s got 504.

**Found by** the checks and reviews of the first fixes; which of them was not recorded.

**Cause.** The later stages cannot be hedged, since the nodes keep their inputs, and a node was given up only when it left pings unanswered.

**Fix.** The broker [asks the nodes](cluster_hedges_spread_deadly_query.md) for their progress. If one has been stuck for 10 s, or a quarter of the timeout,
it is avoided and the group-by starts again (`broker/src/gather/hedge.rs`).

**Test.** `cluster_hung_server_stalls_group_by.py`.

**Cost.** Each node of a stage that takes over 0.4 s gets two more small requests a second, once the upgrade is finished. Not measured.
