# In an outer join's `ON`, a correlated total does not guard a cast in a later one.
#
# Promise: docs/reference/sql.md, "In `WHERE`, `HAVING` and `ON`, a condition guards those after it". It does not except this form.
# Cause: crates/sql/src/optimizer/guards.rs. A guard with a subquery becomes a column only above a single input, or for an inner join.
# Right: the answer of TRY_CAST.

- create: t
  columns: {k: string, m: long}
  rows: [{__time: 1700000000000, k: a, m: 6}, {__time: 1700000000000, k: b, m: 6}]
- create: u
  columns: {j: string, v: string, n: long}
  rows: [{__time: 1700000000000, j: a, v: "6", n: 6}, {__time: 1700000000000, j: b, v: x, n: 7}]
- let:
    guard: (SELECT COUNT(*) FROM u WHERE j = k AND n = 7) = 0
    totals: <guard> AND (SELECT SUM(CAST(v AS BIGINT)) FROM u WHERE j = k) = 6
- control:
    SELECT z, k FROM (VALUES (6)) w(z) LEFT JOIN t ON z = m AND <guard> AND (SELECT SUM(TRY_CAST(v AS BIGINT)) FROM u WHERE j = k) = 6: [[6, a]]
    SELECT z, k FROM (VALUES (6)) w(z) JOIN t ON z = m AND <totals>: [[6, a]]
  right:
    SELECT z, k FROM (VALUES (6)) w(z) LEFT JOIN t ON z = m AND <totals>: [[6, a]]
    SELECT z, k FROM t RIGHT JOIN (VALUES (6)) w(z) ON z = m AND <totals>: [[6, a]]
    SELECT z, k FROM (VALUES (6), (7)) w(z) LEFT JOIN t ON z = m AND <totals> AND k <> 'c' ORDER BY z: [[6, a], [7, null]]
    SELECT z, k FROM (VALUES (6)) w(z) LEFT JOIN t ON z = m AND <totals> AND z > 6: [[6, null]]
    SELECT z, k FROM (VALUES (6)) w(z) LEFT JOIN t ON k <> 'a' AND z = m AND <totals>: [[6, null]]
