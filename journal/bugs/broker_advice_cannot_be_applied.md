# `baton advise` prints a table file that Baton refuses, if the dashboard groups by a date or asks for a weekday in a time zone

**Open.** No fix has been tried yet.

**Test.** `testing/bugs/repro/broker_advice_cannot_be_applied.py`, which is expected to fail. Its first lines give the promise, the suspected cause and the right behaviour.
