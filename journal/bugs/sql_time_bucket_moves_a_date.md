# `TIME_BUCKET` put a date in the wrong bucket

**How it showed.** In Tokyo, `TIME_BUCKET('1 month', d)` counted 1 July for June. In New York, the bucket of July was 30 June. `DATE_BIN` did likewise.

**Found by** a comparison of clients' queries in several zones.

**Cause.** A date is planned as a midnight in the query's zone, and these two functions cut time in UTC.

**Fix.** `crates/sql/src/day_counts.rs` moves the date and the origin to UTC, and the bucket's start back to the zone.

**Test.** `testing/bugs/repro/sql_time_bucket_moves_a_date.py`.

**Cost.** Outside UTC, the bucket's start is written and parsed. That was not measured.
