# `NULLIF(t, '2024-03-10 00:00:00.0005')` is null at midnight, although `=` finds the two times different.
#
# Promise: docs/reference/sql.md, a fraction of a "millisecond is dropped, but a comparison with such a literal is still exact".
# Cause: crates/sql/src/optimizer/exact.rs makes the operators and `IN` exact, but not `NULLIF`.
# Right: it is null just where `=` is true, whichever argument is the literal.

- create: t
  columns: {n: long}
  rows: [{__time: "2024-03-10T00:00:00Z", n: 1}]
- for:
    text count: {"2024-03-10 00:00:00.000": 0, "2024-03-10 00:00:00.0005": 1}
    time parameters: {"'<text>'": [], TIMESTAMP '<text>': [], "?": [<text>]}
  with: {parameters: <parameters>}
  right:
    SELECT COUNT(NULLIF(__time, <time>)) FROM t: [[<count>]]
    SELECT COUNT(NULLIF(<time>, __time)) FROM t: [[<count>]]
