# A number from `JSON_VALUE` is silently cut (19.99 * 3 is 57) if it is a key of a subquery's `ROLLUP`, `CUBE` or `GROUPING SETS`.
#
# Promise: docs/reference/arrays-and-json.md: after a subquery, arithmetic with a long "fails on a fraction". README, never silently wrong.
# Cause: `of_place` in sql/src/typing/nested/json_text.rs does not follow the keys of a grouping set, so the value is a plain string.
# Right: 59.97, or a refusal as with the control's plain `GROUP BY`.

- create: t
  columns: {n: long, j: json}
  rows: [{__time: "2024-03-01", n: 3, j: {price: 19.99, paid: true}}]
- for: {keys: [<key>, ROLLUP(<key>), CUBE(<key>), "GROUPING SETS ((<key>), ())"]}
  do:
    - let: {key: "JSON_VALUE(j, '$.price')"}
      right_or_refused:
        SELECT MAX(price * sold) FROM (SELECT <key> AS price, SUM(n) AS sold FROM t GROUP BY <keys>): [[59.97]]
    - let: {key: "JSON_VALUE(j, '$.paid')"}
      right:
        SELECT COUNT(*) FROM (SELECT <key> AS paid FROM t GROUP BY <keys>) WHERE paid = 1: [[1]]
