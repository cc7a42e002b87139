# `j || '{"b": 2}'` gives the two texts end to end, where PostgreSQL merges the objects.
#
# Promise: docs/reference/arrays-and-json.md: PostgreSQL's operators of JSON are refused.
# Cause: `||` became CONCAT for any operands.
# Right: the merged object, or a refusal.

- create: t
  columns: {j: json}
  rows: [{__time: 1700000000000, j: {a: 1}}]
- let: {other: '{"b": 2}'}
- control:
    SELECT 'is ' || j, j::text || '{}' FROM t: [['is {"a":1}', '{"a":1}{}']]
  right_or_refused:
    SELECT j || '<other>' FROM t: [[{a: 1, b: 2}]]
    SELECT j || '<other>'::jsonb FROM t: [[{a: 1, b: 2}]]
    SELECT j || j FROM t: [[{a: 1}]]
- with: {parameters: ["[7]"]}
  right_or_refused:
    SELECT COUNT(*) FROM t WHERE JSON_VALUE(? || j, '$[0]') = '7': [[1]]
