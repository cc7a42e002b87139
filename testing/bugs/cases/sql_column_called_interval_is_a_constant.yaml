# `SELECT interval - 1`, on a column of that name, gives the interval of -1 second in every row.
#
# Promise: SQ1: a query is answered rightly, or refused.
# Cause: the parser reads `INTERVAL -1` as a literal.
# Right: the difference, or an error that asks for quotes. Without such a column it is still an interval.

- create: t
  columns: {interval: long}
  rows: [{__time: "2026-01-01", interval: 60}]
- create: u
  columns: {n: long}
  rows: [{__time: "2026-01-01", n: 60}]
- control:
    SELECT "interval" - 1, __time + INTERVAL -1 DAY FROM t: [[59, "2025-12-31T00:00:00.000Z"]]
    SELECT __time + INTERVAL -1 FROM u: [["2025-12-31T23:59:59.000Z"]]
  right_or_refused:
    SELECT interval - 1 FROM t: [[59]]
    SELECT CAST(interval - 1 AS BIGINT) FROM t: [[59]]
    SELECT interval - 1 FROM (SELECT n AS "interval" FROM u) q: [[59]]
    SELECT (SELECT COUNT(*) FROM u WHERE n > CAST(interval - 0 AS BIGINT)) FROM t: [[0]]
    SELECT 1 + interval - 1 FROM t: [[60]]
    SELECT 100 - interval - 1 FROM t: [[39]]
    SELECT 0.5 + interval - 1 FROM t: [[59.5]]
    SELECT CAST("interval" + interval - 1 AS BIGINT) FROM t: [[119]]
    SELECT CAST('1' + interval - 1 AS BIGINT) FROM t: [[60]]
  refused:
    - SELECT __time + INTERVAL -1 FROM t
  right:
    SELECT __time + INTERVAL '-1' SECOND FROM t: [["2025-12-31T23:59:59.000Z"]]
    SELECT __time + "interval" FROM (SELECT __time, INTERVAL -'1 day' AS "interval" FROM u) q: [["2025-12-31T00:00:00.000Z"]]
