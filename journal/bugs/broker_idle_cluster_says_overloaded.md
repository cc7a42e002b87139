# On an idle cluster, an aggregate above a group-by of millions of groups often gets 429 "other queries hold a node's memory"

**Open.** No fix has been tried yet.

**Test.** `testing/bugs/repro/broker_idle_cluster_says_overloaded.py`, which is expected to fail. Its first lines give the promise, the suspected cause and the right behaviour.
