# With allow_partial, a query gets 503 if eight or more of its scans each lack other time, as a report with a subquery for each month does

**Open.** No fix has been tried yet.

**Test.** `testing/bugs/repro/broker_partial_answer_of_many_scans.py`, which is expected to fail. Its first lines give the promise, the suspected cause and the right behaviour.
