# A slow piece is hedged to every server, so a query that kills its node after a moment takes all servers down, and not two

**Open.** No fix has been tried yet. It was found by the first trial of M7 on running nodes, and 665e1bf has it too.

**Cause.** A hedge's own request is hedged again (`broker/src/gather/hedge.rs`), and the quarantine counts only a node that was asked *after* another had gone.

**What a fix needs.** Both halves, from reading:

- A third node may be asked only if the first two are known not to be working on the piece. Time alone cannot tell that from
  [two servers that hang](cluster_two_hung_servers.md), so the nodes must say whether a request is making progress.
- The deaths of two nodes that ran a piece side by side must count. They can come within milliseconds of each other, and then look like the loss of both
  holders by a fault, after which the query must still be answered from deep storage.

**Test.** `testing/bugs/repro/cluster_hedges_spread_deadly_query.py`, which is expected to fail. Its first lines give the promise, the suspected cause and the right behaviour.
