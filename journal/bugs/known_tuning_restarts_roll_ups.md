# With keep.tuned, no day is rolled up for as long as tuning changes its choices more often than one roll-up job takes

**Open.** No fix has been tried yet.

**Test.** `testing/bugs/repro/known_tuning_restarts_roll_ups.py`, which is expected to fail. Its first lines give the promise, the suspected cause and the right behaviour.
