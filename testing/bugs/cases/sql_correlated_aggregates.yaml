# A correlated subquery of one aggregate has its HAVING ignored, and under ALL it loses its row over no input.
#
# Promise: docs/reference/sql.md, a query may use "subqueries" and "HAVING", with "IN, EXISTS, ANY or ALL". The reply says "exact": true.
# Cause: DataFusion's decorrelation (crates/sql/src/plan/mod.rs:50-55). If HAVING would hold over no rows, as COUNT(*) < 2 does, it is taken out of
# the subquery, and `build_join` in scalar_subquery_to_join.rs puts it back only for a value that is not null over no rows. So SUM, MIN and MAX lose it.
# ALL is rewritten with EXISTS, in which the aggregate becomes a group-by, so its one row of nulls is lost (suspected). NOT IN refuses such a subquery.
# Right: the standard's answers, or a refusal in crates/sql/src/optimizer/pitfalls.rs.

- include: _shop
- let: {own: FROM orders o WHERE o.user_id = u.id}
- control:
    SELECT id, (SELECT SUM(cost) <own>) FROM users u: [[1, 30], [2, 50], [3, 70], [4, null]]
    SELECT id FROM users u WHERE id >= (SELECT MIN(o.id) <own>): [[3]]
  right_or_refused:
    SELECT id, (SELECT SUM(cost) <own> HAVING COUNT(*) >= 2) FROM users u: [[1, null], [2, null], [3, 70], [4, null]]
    SELECT id, (SELECT SUM(cost) <own> HAVING COUNT(*) < 2) FROM users u: [[1, 30], [2, 50], [3, null], [4, null]]
    SELECT id FROM users u WHERE (SELECT MAX(cost) <own> HAVING COUNT(*) < 2) > 0: [[1], [2]]
    SELECT id FROM users u WHERE id >= ALL (SELECT MIN(o.id) <own>): [[3]]
