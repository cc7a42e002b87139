# `COALESCE(JSON_VALUE(j, '$.id'), id) * n` is a double even of whole numbers, so it silently rounds a long beyond 2^53.
#
# Promise: README, never silently wrong. docs/reference/arrays-and-json.md: after `COALESCE`, "arithmetic with a long reads it as a long".
# Cause: sql/src/conversions.rs reads such a factor as a double, to keep a fraction. It came with the fix of
# sql_json_number_still_loses_its_fraction.
# Right: all digits, as with `RETURNING BIGINT` and as before that fix, or a refusal.

- create: t
  columns: {id: long, n: long, j: json}
  rows: [{__time: "2024-03-01", id: 9007199254740993, n: 1, j: {seconds: 1709251200}}]
- for:
    value number:
      COALESCE(JSON_VALUE(j, '$.id'<returning>), id) * n: 9007199254740993
      COALESCE(JSON_VALUE(j, '$.seconds'<returning>), 0) * 1000000000 + n: 1709251200000000001
      COALESCE(JSON_VALUE(j, '$.seconds'<returning>), 0) * 1000 * 1000000 + n: 1709251200000000001
      id + (n * COALESCE(JSON_VALUE(j, '$.none'<returning>), 2)): 9007199254740995
      -(COALESCE(JSON_VALUE(j, '$.none'<returning>), 2) * n) + id: 9007199254740991
      id % (CASE WHEN n > 0 THEN JSON_VALUE(j, '$.seconds'<returning>) END * n): 937380993
  do:
    - {let: {returning: " RETURNING BIGINT"}, control: {SELECT <value> FROM t: [[<number>]]}}
    - {let: {returning: ""}, right_or_refused: {SELECT <value> FROM t: [[<number>]]}}
