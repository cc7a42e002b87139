# A FULL JOIN with a WHERE and a computed column can return one table's column in place of the other's, and a LEFT JOIN of that form fails.
#
# Promise: docs/reference/sql.md, a query may use "FROM with joins". The reply says "exact": true.
# Cause: crates/sql/src/plan/mod.rs:129 keeps all of DataFusion's physical rules, though it picks the logical ones. The rule ProjectionPushdown runs twice.
# `FilterExec::try_swapping_with_projection` (datafusion-physical-plan 56.1, filter.rs:793) moves a projection below a filter that has a projection
# of its own, and does not translate the column numbers. That happens when the filter's column has the same name and number as a selected column of
# the other table. If all the shifted names agree, the answer is wrong. Otherwise the query fails with "Assertion failed: col.name() == matching_name".
# Of 15,000 generated outer joins of this form, 23 were wrong and 142 failed.
# Right: the standard's rows. Leaving that rule out would do it.

- include: _shop
- let:
    full: FROM orders o FULL JOIN users u ON u.id = o.user_id WHERE o.id IS NULL
    left: FROM users u LEFT JOIN orders o ON u.id = o.user_id WHERE o.id IS NULL
- control:
    SELECT u.id, o.user_id, o.cost <full>: [[4, null, null]]
  right:
    SELECT u.id, COALESCE(o.user_id, o.cost, 0) <full>: [[4, 0]]
    "SELECT u.country || ': ' || COALESCE(o.cost, 0), u.id <left>": [["FR: 0", 4]]
