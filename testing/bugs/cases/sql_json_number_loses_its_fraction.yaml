# A number from JSON_VALUE silently loses its fraction once it has passed through WITH, a subquery or COALESCE: 19.99 * 3 is 57.
#
# Promise: docs/reference/arrays-and-json.md: JSON_VALUE "is read as a number in arithmetic ... and where it is compared with a number, and
# then `true` is 1", and 12.5 with 1 added is 13.5, where Druid gives 13. README, never silently wrong.
# Cause: only a call that is written directly under the operator is known to be JSON: crates/sql/src/typing/nested/syntax.rs, `read_as_number`, and
# `is_json_value` in nested/lower.rs and conversions.rs. Any other is a plain string, which `Converter::read_as` cuts to a long beside a long,
# and in which `true` is no number. MOD and DIV are macros, which are expanded after `read_as_number` has run, so `MOD(x, 2)` is not `x % 2`.
# Right: naming an expression does not change its value, so the answers of the controls; or refusals, as SUM(price) gets.

- create: t
  columns: {quantity: long, j: json}
  rows:
    - {__time: "2024-03-01", quantity: 3, j: {price: 19.99, paid: true}}
    - {__time: "2024-03-01", quantity: 100, j: {price: 0.75, paid: false}}
- let:
    price: JSON_VALUE(j, '$.price')
    paid: JSON_VALUE(j, '$.paid')
    named: WITH o AS (SELECT quantity, <price> AS price, <paid> AS paid FROM t)
- control:
    SELECT SUM(<price> * quantity) FROM t: [[134.97]]
    SELECT SUM(<price> * 100) FROM t: [[2074.0]]
    SELECT COUNT(*) FROM t WHERE <price> * 100 > 50: [[2]]
    SELECT COUNT(*) FROM t WHERE <paid> = 1: [[1]]
    SELECT SUM(TRY_CAST(<price> AS BIGINT)) FROM t: [[19]]
    SELECT SUM(<price> % 2) FROM t: [[2.74]]
  right_or_refused:
    <named> SELECT SUM(price * quantity) FROM o: [[134.97]]
    SELECT SUM(COALESCE(<price>, 0) * quantity) FROM t: [[134.97]]
    SELECT SUM(CASE WHEN quantity > 0 THEN <price> END * 100) FROM t: [[2074.0]]
    <named> SELECT COUNT(*) FROM o WHERE price * 100 > 50: [[2]]
    <named> SELECT COUNT(*) FROM o WHERE paid = 1: [[1]]
    SELECT COUNT(*) FROM t WHERE COALESCE(<paid>, 0) = 1: [[1]]
    <named> SELECT SUM(TRY_CAST(price AS BIGINT)) FROM o: [[19]]
    SELECT SUM(MOD(<price>, 2)) FROM t: [[2.74]]
