# `estimate_rows` did not hold below a large `LIMIT`

**How it showed.** With `estimate_rows` of 1,000, `SELECT STDDEV(v) FROM (SELECT v FROM t LIMIT 90000)` read all those rows.

**Found by** the checks and reviews of the first fixes; which of them was not recorded.

**Cause.** Any limit without an order excused a scan.

**Fix.** Only a limit within `estimate_rows` does.

**Test.** `crates/sql/tests/sql/estimates.rs`.

**Cost.** Such queries get `not_estimable`.
