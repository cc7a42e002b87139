# A difference of times was less than any day

**How it showed.** `NOW() - __time < INTERVAL '7' DAY` held for every row.

**Found by** the search for bugs at 665e1bf.

**Cause.** Arrow orders intervals by months, then days, then nanoseconds, and a difference had only nanoseconds.

**Fix.** `sql/src/durations.rs` leaves no interval in a plan. Each becomes a duration in milliseconds, in comparisons, sorts, joins and
aggregates alike. A comparison of two is one of longs, so a scan can check it. A fraction of a millisecond that is subtracted from a time,
which used to be dropped, is rounded down.

**Test.** `testing/bugs/repro/sql_time_difference_against_days.py` and `crates/sql/tests/sql/cases/durations.txt`.

**Cost.** An interval of months is refused unless it is added to a time. An interval in a result has another text.
