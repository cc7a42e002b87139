# A user's limits never count the queries that were running when they were set, nor those sent just after the command has returned

**Open.** No fix has been tried yet.

**Test.** `testing/bugs/repro/promise_limit_misses_running_queries.py`, which is expected to fail. Its first lines give the promise, the suspected cause and the right behaviour.
