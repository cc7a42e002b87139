# After a few short restarts, a dead server's segments are not copied for many times `--repair-grace`, and nothing says so

**Open.** No fix has been tried yet.

**Test.** `testing/bugs/repro/promise_restarts_delay_repair.py`, which is expected to fail. Its first lines give the promise, the suspected cause and the right behaviour.
