# `JSON_VALUE(j, '$.at' RETURNING TIMESTAMP)` is null for a time in milliseconds, even one that `JSON_OBJECT` wrote, so a count silently misses it.
#
# Promise: docs/reference/arrays-and-json.md, null only "if there is none, or if the value does not convert"; docs/reference/sql.md, "A time casts
# to and from `BIGINT` as milliseconds"; README, never silently wrong.
# Cause: `rewrite_call` in sql/src/typing/nested/syntax.rs plans a `TRY_CAST` of the value's text, and digits are no time. Before the fix of
# sql_json_path_with_method_is_null, that was an error.
# Right: the time, or a refusal.

- create: t
  columns: {j: json}
  rows: [{__time: "2024-03-01", j: {text: "2024-03-01T00:00:00Z", millis: 1709251200000}}]
- control:
    SELECT COUNT(*) FROM t WHERE JSON_VALUE(j, '$.text' RETURNING TIMESTAMP) = __time: [[1]]
  right_or_refused:
    SELECT COUNT(*) FROM t WHERE JSON_VALUE(j, '$.millis' RETURNING TIMESTAMP) = __time: [[1]]
    SELECT COUNT(*) FROM t WHERE JSON_VALUE(JSON_OBJECT(KEY 'at' VALUE __time), '$.at' RETURNING TIMESTAMP) = __time: [[1]]
