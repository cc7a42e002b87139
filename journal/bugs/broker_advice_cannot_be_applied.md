# `baton advise` printed a table file that was refused

**How it showed.** The file had a summary by a date or a weekday in a time zone, or with a comparison of arrays.

**Found by** the search for bugs at 665e1bf.

**Cause.** SQL cannot write those expressions, and nothing read the advice back.

**Fix.** Each advised summary is compiled as a table file would be, and is left out if that fails.

**Test.** `testing/bugs/repro/broker_advice_cannot_be_applied.py`.

**Cost.** Only tuning can make those summaries.
