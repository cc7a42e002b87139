# A number from JSON_VALUE is still silently cut (19.99 * 3 is 57) if its fallback is a number column, or if a correlated subquery or LATERAL reads it.
#
# Promise: docs/reference/arrays-and-json.md: after a subquery, CASE or COALESCE, arithmetic with a long "fails on a fraction". Only a choice between it and a
# *string* column is a plain string. README, never silently wrong.
# Cause: crates/sql/src/typing/nested/json_text.rs, `of_expr`, gives `Origin::Other` for a number that is cast to a string, and for `Expr::OuterReferenceColumn`.
# Right: the answers of the controls, or refusals.

- create: t
  columns: {quantity: long, list_price: double, j: json}
  rows: [{__time: "2024-03-01", quantity: 3, list_price: 25.5, j: {price: 19.99, paid: true}}]
- let:
    price: JSON_VALUE(j, '$.price')
    named: (SELECT quantity, <price> AS price, JSON_VALUE(j, '$.paid') AS paid FROM t) o
- control:
    SELECT SUM(<price> * quantity) FROM t: [[59.97]]
  right_or_refused:
    SELECT SUM(COALESCE(<price>, list_price) * quantity) FROM t: [[59.97]]
    SELECT SUM(CASE WHEN quantity > 0 THEN <price> ELSE list_price END * quantity) FROM t: [[59.97]]
    SELECT SUM(total) FROM <named>, LATERAL (SELECT price * quantity AS total) l: [[59.97]]
    SELECT COUNT(*) FROM <named> WHERE EXISTS (SELECT 1 FROM t WHERE o.price * t.quantity > 58): [[1]]
    SELECT COUNT(*) FROM <named> WHERE EXISTS (SELECT 1 FROM t WHERE o.paid = t.quantity - 2): [[1]]
