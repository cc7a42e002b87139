# A server that returns after its grace reads all its files from deep storage at no rate limit, deletes them, and is then given as many again

**Open.** No fix has been tried yet.

**Test.** `testing/bugs/repro/cluster_returning_server_storm.py`, which is expected to fail. Its first lines give the promise, the suspected cause and the right behaviour.
