# Asynchronous group-bys and exports hang until their 24 hours are over, waiting for merge memory that they hold themselves

**Open.** No fix has been tried yet.

**Test.** `testing/bugs/repro/broker_long_queries_wait_for_own_memory.py`, which is expected to fail. Its first lines give the promise, the suspected cause and the right behaviour.
