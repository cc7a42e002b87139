# Arithmetic with JSON_VALUE still rounds longs silently: `JSON_VALUE(j, '$.id') % 10` of 9007199254740993 is 2, and a long beside a product in a CASE loses its last digit.
#
# Promise: README, never silently wrong. 0.3.0 answered the forms with a product exactly.
# Cause: only the operators whose operand is a product itself were checked. A bare JSON_VALUE and a string beside a string became doubles without a
# check, and so did the longs that met a product after a CASE, COALESCE, SUM or a subquery.
# Right: the exact number, or a refusal.

- let:
    id: 9007199254740993 # 2^53 + 1
    bare: JSON_VALUE(j, '$.id'<returning>)
    product: COALESCE(JSON_VALUE(j, '$.k'<returning>), 0) * n
- create: t
  columns: {n: long, id: long, s: string, j: json}
  rows: [{__time: "2024-03-01", n: 3, id: <id>, s: "9007199254740993", j: {id: <id>, k: 2, third: 3002399751580331, price: 2.5, yes: true, huge: 1e300}}]
- for:
    query number:
      SELECT <bare> % 10 FROM t: 3
      SELECT <bare> + 0 FROM t: <id>
      SELECT CASE WHEN n < 0 THEN <product> ELSE id END FROM t: <id>
      SELECT GREATEST(<product>, id) FROM t: <id>
      SELECT COALESCE(<product>, 0) + id FROM t: 9007199254740999
      SELECT SUM(<product>) + MAX(id) FROM t: 9007199254740999
      SELECT id + later FROM (SELECT id, <product> AS later FROM t): 9007199254740999
      SELECT ABS(<bare>) FROM t: <id>
      SELECT -<bare> FROM t: -9007199254740993
      SELECT <bare> / 1 FROM t: <id>
      SELECT MAX(x) FROM (SELECT id AS x FROM t UNION ALL SELECT <product> FROM t): <id>
      SELECT JSON_VALUE(j, '$.k'<returning>) + id FROM t: 9007199254740995
      SELECT JSON_VALUE(j, '$.third'<returning>) * n FROM t: <id>
      SELECT SUM(COALESCE(JSON_VALUE(j, '$.third'<returning>), 0) * 1) FROM t, (VALUES (1), (2), (3)) v(i): <id>
  do:
    - {let: {returning: " RETURNING BIGINT"}, control: {<query>: [[<number>]]}}
    - {let: {returning: ""}, right_or_refused: {<query>: [[<number>]]}}
- right_or_refused:
    SELECT s + '0' FROM t: [[<id>]]
    SELECT ABS(s) FROM t: [[<id>]]
    SELECT s - JSON_VALUE(j, '$.k') + 2 FROM t: [[<id>]]
  right:
    SELECT JSON_VALUE(j, '$.k') * n + 1 FROM t: [[7]]
    SELECT JSON_VALUE(j, '$.price') * n FROM t: [[7.5]]
    SELECT JSON_VALUE(j, '$.yes') + 1 FROM t: [[2]]
    SELECT JSON_VALUE(j, '$.none') + 1 FROM t: [[null]]
    SELECT JSON_VALUE(j, '$.huge') * 2 + n FROM t: [[2e300]]
    SELECT JSON_VALUE(j, '$.k') / 1000000000000000000 FROM t: [[2e-18]]
    SELECT JSON_VALUE(j, '$.id') * 1.0 FROM t: [[9007199254740992.0]]
    SELECT JSON_VALUE(j, '$.id' RETURNING DOUBLE) + n FROM t: [[9007199254740996.0]]
    SELECT ROUND(JSON_VALUE(j, '$.price') * n) FROM t: [[8]]
    SELECT SUM(JSON_VALUE(j, '$.huge') * n) FROM t: [[3e300]]
    SELECT '1e300' + '1.5' FROM t: [[1e300]]
