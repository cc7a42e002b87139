# estimate_rows does not hold for STDDEV, MEDIAN, a join or a window over raw rows: the whole table is read, and the reply does not say so

**Open.** No fix has been tried yet.

**Test.** `testing/bugs/repro/broker_estimate_rows_ignored.py`, which is expected to fail. Its first lines give the promise, the suspected cause and the right behaviour.
