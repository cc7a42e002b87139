# A JSON path with a method still gives null if it is written as `U&'...'`.
#
# Promise: docs/reference/arrays-and-json.md: "A path is refused if it seems to have one".
# Cause: `check_path` in crates/sql/src/typing/nested/syntax.rs does not know this kind of literal, and `with_checked_path` in lower.rs skips every literal.
# Right: a refusal.

- create: t
  columns: {j: json}
  rows: [{__time: "2024-03-01", j: {a: [7]}}]
- control:
    SELECT JSON_VALUE(j, U&'$.a[0]') FROM t: [["7"]]
- for: {path: ["'$.a.size()'", U&'$.a.size()', $p$$.a.size()$p$, (U&'$.a.size()'), CAST(U&'$.a.size()' AS VARCHAR)]}
  refused:
    - SELECT JSON_VALUE(j, <path>) FROM t
