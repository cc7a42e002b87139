# A JSON path with a method or a filter gives null, and is not refused.
#
# Also, `JSON_VALUE ... RETURNING TIMESTAMP` and `TRY_CAST(... AS JSON)` fail on a value that does not convert.
# Promise: docs/reference/sql.md: "All other syntax is refused by name", and "`TRY_CAST` gives null".
# arrays-and-json.md: `JSON_VALUE` "gives null if there is none, or if the value does not convert".
# Cause: crates/types/src/json/path.rs takes all up to the next dot for a name. crates/sql/src/typing/nested/syntax.rs makes a `CAST` of both
# conversions.
# Right: refusals of the paths, and nulls.

- create: t
  columns: {j: json, s: string}
  rows: [{__time: "2024-03-01", s: "{", j: {a: [1, 2], n: 1, s: soon, size(): 7}}]
- for:
    path: [$.a.size(), "$.a ? (@ > 1)", $.**, $.n + 1, "$.n.decimal(6, 2)"]
    written parameters: {"'<path>'": [], "?": [<path>]}
  with: {parameters: <parameters>}
  refused:
    - SELECT COUNT(*) FROM t WHERE JSON_VALUE(j, <written>) = 2
- control:
    SELECT NULL FROM t: [[null]]
    SELECT '7' FROM t: [["7"]]
  right:
    SELECT JSON_VALUE(j, '$.s' RETURNING TIMESTAMP) FROM t: [[null]]
    SELECT JSON_VALUE(j, '$.s' RETURNING DATE) FROM t: [[null]]
    SELECT TRY_CAST(s AS JSON) FROM t: [[null]]
    SELECT JSON_VALUE(j, '$[''size()'']') FROM t: [["7"]]
