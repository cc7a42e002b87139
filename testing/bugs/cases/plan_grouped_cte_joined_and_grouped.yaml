# After a grouped CTE is joined and grouped again, as in any cohort query, the second key is ignored by ORDER BY, GROUP BY and DISTINCT.
#
# Promise: README, "It is never silently wrong"; docs/reference/sql.md, a query may use WITH, joins, GROUP BY and ORDER BY.
# Cause: DataFusion's `aggregate_functional_dependencies` (datafusion-common, functional_dependencies.rs:518-526). If a key of a GROUP BY was
# unique in some subquery below a join, it claims that this key determines all the result's columns, other keys included, and often that it is
# unique. Three of the rules of crates/sql/src/plan/mod.rs:49-66 believe that: eliminate_duplicated_expr drops later sort keys, optimize_projections
# drops other keys of an outer GROUP BY, and replace_distinct_aggregate drops a DISTINCT.
# Right: the rows given here. Correcting that function, or keeping an aggregate from inheriting its input's dependencies, would do it.

- create: events
  columns: {user_id: long, page: string, cost: long}
  rows:
    - {__time: 1700000000000, user_id: 1, page: b, cost: 1}
    - {__time: 1700000000001, user_id: 1, page: c, cost: 2}
    - {__time: 1700000000002, user_id: 1, page: a, cost: 4}
    - {__time: 1700000000003, user_id: 2, page: c, cost: 8}
    - {__time: 1700000000004, user_id: 2, page: a, cost: 16}
    - {__time: 1700000000005, user_id: 2, page: b, cost: 32}
    - {__time: 1700000000006, user_id: 2, page: b, cost: 64}
- let:
    activity: SELECT f.user_id, e.page, SUM(e.cost) AS total FROM firsts f JOIN events e ON e.user_id = f.user_id GROUP BY 1, 2
- for:
    query rows:
      <activity> ORDER BY 1, 2: [[1, a, 4], [1, b, 1], [1, c, 2], [2, a, 16], [2, b, 96], [2, c, 8]]
      <activity> ORDER BY 1, 2 DESC: [[1, c, 2], [1, b, 1], [1, a, 4], [2, c, 8], [2, b, 96], [2, a, 16]]
      <activity> ORDER BY 1, 3 DESC LIMIT 1: [[1, a, 4]]
      SELECT COUNT(*) FROM (SELECT DISTINCT user_id FROM (<activity>) a) u: [[2]]
      SELECT COUNT(*) FROM (SELECT DISTINCT user_id, page FROM (<activity>) a) u: [[6]]
      SELECT MAX(t) FROM (SELECT user_id, page, SUM(total) AS t FROM (<activity>) a GROUP BY 1, 2) u: [[96]]
  in_order: true
  control:
    WITH firsts AS (SELECT user_id, __time AS first_seen FROM events WHERE cost IN (1, 8)) <query>: <rows>
  right:
    WITH firsts AS (SELECT user_id, MIN(__time) AS first_seen FROM events GROUP BY user_id) <query>: <rows>
