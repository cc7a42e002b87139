# ROUND, ABS, LN or EXP of a CTE's constant column is computed for one row of each batch, so sums and counts are wrong, or a server's scan panics.
#
# Promise: README, "It is never silently wrong"; docs/reference/api.md, `internal` "is a bug".
# Cause: crates/sql/src/pushdown/mod.rs:286 (`inline`) puts the constant into the call after constants have been folded, so a scan gets ABS(-2).
# Given only scalars, these functions return an array of one row, and `into_array(rows)` in crates/sql/src/functions/kernel.rs:184 leaves an
# array as it is. crates/scan/src/select/call.rs:49 does not check the length, so the batch's other rows are dropped or left uncomputed.
# Right: the rows given here. Repeating a call's one result for the batch would do it, with a check of every kernel's length.

- create: orders
  columns: {id: long, cost: long}
  rows:
    - {__time: 1700000000001, id: 1, cost: 10}
    - {__time: 1700000000002, id: 2, cost: 20}
    - {__time: 1700000000003, id: 3, cost: 30}
    - {__time: 1700000000004, id: 4, cost: 40}
    - {__time: 1700000000005, id: 5, cost: 50}
- for:
    query rows:
      SELECT SUM(cost * ROUND(rate, 1)) FROM priced: [[300.0]]
      SELECT id, cost * ABS(factor) FROM priced: [[1, 20], [2, 40], [3, 60], [4, 80], [5, 100]]
      SELECT ABS(factor), COUNT(*) FROM priced GROUP BY 1: [[2, 5]]
      SELECT COUNT(*) FILTER (WHERE cost > EXP(rate)) FROM priced: [[5]]
      SELECT LN(rate) > 0, id FROM priced ORDER BY LN(rate), id LIMIT 2: [[true, 1], [true, 2]]
      SELECT ABS(factor), id FROM priced ORDER BY 1, 2: [[2, 1], [2, 2], [2, 3], [2, 4], [2, 5]]
  control:
    WITH priced AS (SELECT * FROM orders, (SELECT 2.04 AS rate, -2 AS factor) p) <query>: <rows>
  right:
    WITH priced AS (SELECT *, 2.04 AS rate, -2 AS factor FROM orders) <query>: <rows>
