# An asynchronous query that needs over 10 s in a worker process for many rows never ends while one dashboard runs a large window function every few seconds

**Open.** No fix has been tried yet.

**Test.** `testing/bugs/repro/broker_long_query_is_preempted_for_ever.py`, which is expected to fail. Its first lines give the promise, the suspected cause and the right behaviour.
