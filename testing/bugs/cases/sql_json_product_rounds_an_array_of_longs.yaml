# Longs beyond 2^53 are silently rounded where their array meets one with a product of JSON_VALUE.
#
# Promise: README, never silently wrong. It is the rest of sql_json_product_rounds_longs_in_lag_and_subquery.
# Cause: crates/sql/src/whole_numbers.rs checked a long that becomes a double, but not an array of longs.
# Right: the exact number, as in the control with RETURNING BIGINT, or a refusal. Smaller longs pass.

- let:
    id: 9007199254740993 # 2^53 + 1
    rows: (SELECT n, <ids> AS ids, COALESCE(JSON_VALUE(j, '$.k'<returning>), 0) * n AS product FROM t) o
- create: t
  columns: {n: long, large: "long[]", small: "long[]", j: json}
  settings: {replicas: 1}
  rows: [{__time: 1700000000000, n: 3, large: [<id>, null], small: [7, null], j: {k: 2}}]
- for:
    query:
      - SELECT ARRAY_CONCAT(ARRAY[product], ids)[2] FROM <rows>
      - SELECT MV_CONCAT(ids, ARRAY[product])[1] FROM <rows>
      - SELECT ARRAY_APPEND(ids, product)[1] FROM <rows>
      - SELECT ARRAY_PREPEND(product, ids)[2] FROM <rows>
      - SELECT ARRAY_ORDINAL(COALESCE(ids, ARRAY[product]), 1) FROM <rows>
      - SELECT ARRAY_ORDINAL(CASE WHEN n > 0 THEN ids ELSE ARRAY[product] END, 1) FROM <rows>
      - SELECT ARRAY_ORDINAL(COALESCE(ARRAY[product], ids), 1) * 0 + ids[1] FROM <rows>
      - SELECT MAX(a[1]) FROM (SELECT ids AS a FROM <rows> UNION ALL SELECT ARRAY[product] FROM <rows>) u
  do:
    - {let: {ids: large, returning: " RETURNING BIGINT"}, control: {<query>: [[<id>]]}}
    - {let: {ids: large, returning: ""}, right_or_refused: {<query>: [[<id>]]}}
    - {let: {ids: small, returning: ""}, right: {<query>: [[7]]}}
