# A paused coordinator failed the running queries

**How it showed.** After a pause of a minute, the only coordinator failed asynchronous queries whose broker was alive.

**Found by** the search for bugs at 665e1bf.

**Cause.** A lease was measured on the monotonic clock, also while no renewal could be committed.

**Fix.** It is measured in the leader's own ticks, and none counts while its commits are stalled.

**Test.** `testing/bugs/repro/cluster_paused_coordinator_fails_long_queries.py`.

**Cost.** A lease lapses later on a stalled coordinator.
