# A slow piece is hedged to every server, so a query that kills its node after a moment takes all servers down, and not two

**Open.** No fix has been tried yet. It was found by the first trial of M7 on running nodes, and 665e1bf has it too.

**Test.** `testing/bugs/repro/cluster_hedges_spread_deadly_query.py`, which is expected to fail. Its first lines give the promise, the suspected cause and the right behaviour.
