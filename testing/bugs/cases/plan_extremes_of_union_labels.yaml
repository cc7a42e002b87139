# MIN or MAX over the constants of a UNION ALL counts branches that have no rows, so a funnel's MAX(step) is always its last step.
#
# Promise: README, "It is never silently wrong". The reply says "exact": true.
# Cause: crates/sql/src/plan/mod.rs:129 keeps all of DataFusion's physical rules. AggregateStatistics answers an aggregate from its input's
# statistics. A projected constant has an exact minimum, maximum and distinct count even over no rows, and a union merges those. Scans are
# tables in memory by then (crates/sql/src/run/execute.rs:128), so their statistics are exact.
# Right: the rows given here. Leaving that rule out would do it; it saves next to nothing above scans that have run already.

- include: _shop
- let:
    funnel: SELECT 1 AS step FROM users WHERE id = <id> UNION ALL SELECT 2 FROM orders WHERE user_id = <id> UNION ALL SELECT 3 FROM orders WHERE user_id = <id> AND cost > 35
- let: {id: 1}
  control: {<funnel>: [[1], [2]]}
- let: {id: 3}
  control: {SELECT MAX(step) FROM (<funnel>) f: [[3]]}
- for: {id last: [[1, 2], [4, 1]]}
  right: {SELECT MAX(step) FROM (<funnel>) f: [[<last>]]}
- right:
    SELECT MAX(alarm) FROM (SELECT 1 AS alarm FROM orders WHERE cost > 1000 UNION ALL SELECT 0) a: [[0]]
    SELECT MAX(n) FROM (SELECT 1 AS n UNION ALL SELECT 5) v WHERE n < 5: [[1]]
    SELECT id FROM users WHERE id < ANY (SELECT 4 FROM orders WHERE cost > 1000 UNION ALL SELECT 2): [[1]]
    SELECT COUNT(DISTINCT label) FROM orders, (SELECT 'big' AS label) p WHERE cost > 1000: [[0]]
