# Where a zone's clocks skip midnight, an interval of one day has rows of the next, and a date that the zone skipped becomes the next

**Open.** No fix has been tried yet. It was found by `promise_clauses.py zones`.

**Test.** `testing/bugs/repro/sql_day_without_midnight.py`, which is expected to fail. Its first lines give the promise, the suspected cause and the right behaviour.
