# A correlated subquery that joins two tables reads the other table's column, if both have one of that name.
#
# Promise: docs/reference/sql.md, a query may use "joins, subqueries", with IN and EXISTS "tied to the outer row by equalities". The reply says "exact": true.
# Cause: DataFusion's rules decorrelate_predicate_subquery, scalar_subquery_to_join and decorrelate_lateral_join (crates/sql/src/plan/mod.rs:54-56) move the
# correlated condition above an alias, and find its columns there by their bare names. `u.id` and `o.id` both become `__correlated_sq_1.id`.
# EXPLAIN shows it. crates/sql/src/optimizer/pitfalls.rs has no guard, and scripts/queries/subqueries.py never puts a join in a subquery.
# Right: rename the pulled-up columns first, or refuse a correlated subquery in which two of them have one name.

- include: _shop
- let: {join: orders o JOIN users u ON u.id = o.user_id}
- control:
    SELECT id FROM users x WHERE EXISTS (SELECT * FROM orders o WHERE o.user_id = x.id): [[1], [2], [3]]
  right_or_refused:
    SELECT id FROM users x WHERE EXISTS (SELECT 1 FROM <join> WHERE u.id = x.id): [[1], [2], [3]]
    SELECT id FROM users x WHERE EXISTS (SELECT * FROM <join> WHERE u.id = x.id): [[1], [2], [3]]
    SELECT id FROM users x WHERE NOT EXISTS (SELECT o.id FROM <join> WHERE u.id = x.id): [[4]]
    SELECT id FROM orders x WHERE id IN (SELECT o.id FROM <join> WHERE u.id = x.user_id): [[1], [2], [3], [4], [5]]
    # The orders whose user has a later one.
    SELECT id FROM orders x WHERE EXISTS (SELECT 1 FROM <join> WHERE u.id = x.user_id AND o.id > x.id): [[1], [2]]
    SELECT id, (SELECT SUM(cost) FROM <join> WHERE u.id = x.user_id AND o.id = x.id) FROM orders x: [[1, 10], [2, 20], [3, 30], [4, 40], [5, 50]]
