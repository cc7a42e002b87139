# A query that names UTC misses a summary by a month or a date (open)

**How it showed.** Summaries by `DATE_TRUNC('month', d)` and `CAST(ts AS DATE)` answered their own texts in rolled-up days, but gave `rows_gone` with `"time_zone": "UTC"`.
0.3.0 does the same. In another zone that is right for a timestamp, whose date depends on the zone.

**Found by** a tester of the fixes for dates.

**Cause.** Not traced. It seems that a named zone gives these calls another form than the key's.

**Why it stays.** No fix was tried. It was shown too late to make and check one.

**Test.** `testing/bugs/repro/sql_named_utc_misses_summary_by_date.py`, which is expected to fail.

**Cost.** None.
