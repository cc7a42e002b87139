# `estimate_rows` did not hold for what the broker computes from rows

**How it showed.** `STDDEV`, `MEDIAN`, a join or a window read the whole table, and the reply did not say so.

**Found by** the search for bugs at 665e1bf.

**Cause.** Every scan of rows was taken for a query that only lists rows.

**Fix.** Such a scan is compared with the budget if the plan has an aggregate, a join, a window or a subquery. A scan with a small `LIMIT` and no
order is not.

**Test.** `testing/bugs/repro/broker_estimate_rows_ignored.py`, and `crates/sql/tests/sql/estimates.rs`.

**Cost.** Such queries get `not_estimable`, as the reference says.
