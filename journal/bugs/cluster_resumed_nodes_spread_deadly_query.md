# Servers that resumed spread a deadly piece to more than two

**How it showed.** Both holders of a piece were paused, so the two other servers were asked. When the holders resumed, they ran it too, and three or four died.

**Found by** a review of the fix for [cluster_hedges_spread_deadly_query](cluster_hedges_spread_deadly_query.md), which had left this case.

**Cause.** A further node was asked while the earlier ones were silent, but those kept their requests.

**Fix.** Before a further node is asked, the requests of silent or hung nodes are withdrawn, as many as it takes to keep to two
(`broker/src/gather/exposure.rs`). Such a node may be the only source, so it is asked again once it answers a ping, by the same rule as any further node.

A paused node that has been sent the request reads it just before its withdrawal, so a piece that kills at once can still reach it. A request is
withdrawn only once, and not while its node waits for a file, since nodes that are merely slow would otherwise undo each other's work.

**Test.** The script, with nodes that resume after no, one and two deaths, and with a harmless query that only they can answer.

**Cost.** If two nodes with the same piece are silent for 0.3 s, one of them loses the work that it has done on it.
