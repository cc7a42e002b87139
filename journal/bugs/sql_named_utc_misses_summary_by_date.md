# A query that named UTC missed a summary by a month or a date

**How it showed.** Summaries by `DATE_TRUNC('month', d)` and `CAST(ts AS DATE)` answered their own texts in rolled-up days, but gave `rows_gone` with `"time_zone": "UTC"`.
0.3.0 does the same. In another zone that is right for a timestamp, whose date depends on the zone.

**Found by** a tester of the fixes for dates.

**Cause.** A call of a time function carries the query's zone, and a summary's calls have none.

**Fix.** A query that finds its rows gone is planned again as a summary is, and so without a zone if its own is UTC (`run_translating` in `crates/sql/src/engine/mod.rs`).

**Test.** `testing/bugs/repro/sql_named_utc_misses_summary_by_date.py`.

**Cost.** Such a query is planned twice.
