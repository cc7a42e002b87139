# A cast that a condition guards fails on the excluded rows if it is a join's key, or if a scan can compute it but not its guard.
#
# Promise: docs/reference/sql.md: a condition guards what follows it, as users of PostgreSQL and DuckDB expect.
# Cause: the planner takes a condition apart, and computes each part where that is cheapest (crates/sql/src/optimizer/guards.rs).
# Right: the answers below, and an error only for a row that the guard lets through.

- create: t
  columns: {k: string, s: string, d: long}
  rows: [{__time: 0, k: n, s: "7", d: 2}, {__time: 0, k: n, s: "8", d: 1}, {__time: 0, k: x, s: z, d: 0}]
- create: u
  columns: {j: string, n: long}
  rows: [{__time: 0, j: n, n: 7}]
- let: {cast: CAST(s AS BIGINT)}
- in_order: true
  right:
    SELECT s, n FROM t LEFT JOIN u ON k = 'n' AND <cast> = n ORDER BY s: [["7", 7], ["8", null], [z, null]]
    SELECT s, n FROM u RIGHT JOIN t ON REGEXP_LIKE(s, '^[0-9]+$') AND n > 0 AND n = <cast> ORDER BY s: [["7", 7], ["8", null], [z, null]]
    SELECT s, n FROM t FULL JOIN u ON d <> 0 AND 14 / d = n ORDER BY s: [["7", 7], ["8", null], [z, null]]
    SELECT s FROM t JOIN u ON k = j AND <cast> = n ORDER BY s: [["7"]]
    SELECT s FROM t, u WHERE k = j AND <cast> > n ORDER BY s: [["8"]]
    SELECT s FROM t WHERE EXISTS (SELECT 1 FROM u WHERE k = 'n' AND <cast> = n) ORDER BY s: [["7"]]
    SELECT s FROM t WHERE k = 'x' OR <cast> IN (SELECT n FROM u) ORDER BY s: [["7"], [z]]
    SELECT s FROM t WHERE k = (SELECT MAX(j) FROM u) AND <cast> > 7 ORDER BY s: [["8"]]
    SELECT s FROM t WHERE k IN (SELECT j FROM u) AND <cast> > 7 ORDER BY s: [["8"]]
  refused:
    - SELECT s FROM t LEFT JOIN u ON k = 'x' AND <cast> = n
