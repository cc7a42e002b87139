# A JSON path that a query computes gives null if it has a method or an operator. One that is written out is refused.
#
# Promise: README, never silently wrong. docs/reference/arrays-and-json.md: paths have no wildcards, filters, methods or operators.
# Cause: crates/sql/src/typing/nested/syntax.rs checks only literals, and the parser of paths takes the rest for a member's name.
# Right: a refusal, unless the value has a member of that name.

- create: t
  columns: {j: json, p: string}
  rows: [{__time: 1700000000000, j: {a: [5, 6], b - c: 3}, p: $.a.size()}, {__time: 1700000000000, p: $.a.size()}]
- control:
    SELECT JSON_VALUE(j, '$.a' || '[1]'), JSON_VALUE(j, LEFT(p, 3) || '[0]') FROM t: [["6", "5"], [null, null]]
- for:
    path: ["'$.a' || '.size()'", p, "COALESCE(p, '$')", (SELECT MAX(p) FROM t)]
    function: [JSON_VALUE, JSON_QUERY, JSON_QUERY_ARRAY, JSON_KEYS]
  refused:
    - SELECT <function>(j, <path>) FROM t
- right:
    SELECT JSON_VALUE(j, x) FROM t CROSS JOIN UNNEST(JSON_PATHS(j)) AS u(x): [[null], ["3"]]
    SELECT JSON_VALUE(j, p) FROM t WHERE j IS NULL: [[null]]
