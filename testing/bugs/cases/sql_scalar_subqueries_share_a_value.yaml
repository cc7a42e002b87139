# Two scalar subqueries on one table both give the value of the first, so (SELECT MIN(x) ...) and (SELECT MAX(x) ...) are equal.
#
# Promise: docs/reference/sql.md, a query may use "subqueries", and "Each use of a table becomes one scan". The reply says "exact": true.
# Cause: crates/sql/src/pushdown/mod.rs:357 names every pushed scan after its table, and its columns c0, c1 and so on. The filter and the
# aggregates are only in the scan's `source`, which DataFusion's `TableScan::eq` and `hash` leave out. Its physical planner computes equal
# uncorrelated subqueries once (`collect_scalar_subqueries`). So any two that read one table, and whose results have the same type and
# name (such as EXPR$0), are taken for one. EXPLAIN shows both scans rightly.
# Right: each subquery has its own value. Giving each scan of a plan a name of its own would do it.

- include: _shop
- control:
    SELECT (SELECT MAX(cost) FROM orders): [[50]]
    SELECT (SELECT MIN(cost) AS low FROM orders), (SELECT MAX(cost) AS high FROM orders): [[10, 50]]
    SELECT (SELECT COUNT(*) FROM orders), (SELECT COUNT(*) FROM users): [[5, 4]]
- for: {cache: [true, false]}
  with: {cache: <cache>}
  right:
    SELECT (SELECT MIN(cost) FROM orders) AS low, (SELECT MAX(cost) FROM orders) AS high: [[10, 50]]
    SELECT 100.0 * (SELECT COUNT(*) FROM orders WHERE user_id = 3) / (SELECT COUNT(*) FROM orders): [[60.0]]
    SELECT COUNT(*) FROM orders WHERE __time BETWEEN (SELECT MIN(__time) FROM orders) AND (SELECT MAX(__time) FROM orders): [[5]]
    SELECT (SELECT country FROM users WHERE id = 1), (SELECT country FROM users WHERE id = 3): [[DE, US]]
    SELECT id FROM orders WHERE cost = (SELECT MIN(cost) FROM orders) UNION ALL SELECT id FROM orders WHERE cost = (SELECT MAX(cost) FROM orders): [[1], [5]]
