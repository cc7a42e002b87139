# `id * v` multiplies by 2 if a subquery names `'2.5'`, or `GREATEST('1.5', '2.5')`, as `v`. In place it multiplies by 2.5.
#
# Promise: docs/reference/sql.md: "A literal keeps its fraction, also as a result of a CASE or its like among literals".
# Cause: `keep_fraction` in crates/sql/src/typing/literals.rs does not see what a subquery's column holds, so it is read as a stored string is.
# Right: the fraction counts, or the query is refused.

- create: t
  columns: {id: long}
  rows: [{__time: "2026-01-01", id: 3}]
- for: {rate: ["'2.5'", "GREATEST('1.5', '2.5')"]}
  control:
    SELECT id * 2.5 FROM t: [[7.5]]
  right_or_refused:
    SELECT id * <rate> FROM t: [[7.5]]
    SELECT id * v FROM t, (SELECT <rate> AS v) q: [[7.5]]
- with: {parameters: ["2.5"]}
  right_or_refused:
    WITH p AS (SELECT ? AS rate) SELECT id * rate FROM t, p: [[7.5]]
- right_or_refused:
    SELECT id * v FROM t, (VALUES ('2.5')) q (v): [[7.5]]
    SELECT id * (SELECT '2.5') FROM t: [[7.5]]
    SELECT id + MAX(v) FROM t, (SELECT '2' AS v UNION ALL SELECT '10') q GROUP BY id: [[13]]
  right:
    SELECT id * v, id * w, id > v FROM t, (SELECT '2' AS v, CAST('2.5' AS DOUBLE) AS w) q: [[6, 7.5, true]]
    SELECT 1.0 * v, id > v FROM t, (SELECT '2.5' AS v) q: [[2.5, true]]
