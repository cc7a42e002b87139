# `tags && s` and `tags @> s` match where the column `s` is null and the array has a null element, though `tags && NULL` matches no row.
#
# Promise: docs/reference/arrays-and-json.md: the operators "treat two null elements as equal". This null is no element. PostgreSQL refuses a scalar there.
# Cause: `rewrite_call` in crates/sql/src/typing/nested/syntax.rs knew only a null that is written out. Any other scalar was an array of one, as for Druid's functions.
# Right: no such row.

- create: t
  columns: {tags: "string[]", s: string, list: "string[]"}
  rows: [{__time: 1700000000000, tags: [a], s: a, list: [a]}, {__time: 1700000000000, tags: [b, null]}]
- let: {count: SELECT COUNT(*) FROM t WHERE <form>}
- for: {form: [tags && <it>, tags @> <it>, <it> <@ tags]}
  do:
    - {let: {it: list}, control: {<count>: [[1]]}}
    - {let: {it: "NULL"}, control: {<count>: [[0]]}}
    - {let: {it: s}, right: {<count>: [[1]]}}
    - {let: {it: "NULLIF('', '')"}, right: {<count>: [[0]]}}
    - {let: {it: "?"}, with: {parameters: [null]}, right: {<count>: [[0]]}}
- right:
    SELECT s && tags, NOT tags @> s, ARRAY_CONTAINS(tags, s) FROM t: [[true, false, true], [null, null, true]]
