# `__time < LEAST('2024-03-02', NOW())` and `__time >= GREATEST(?, NOW() - INTERVAL '10' YEAR)` silently ignore the string, and count all rows.
#
# Promise: docs/reference/sql.md: "A string beside a time or a JSON value must spell one"; README, never silently wrong. A JSON parameter of
# /v1/sql can give a time only as a string, so this is the usual way to clamp a user's window.
# Cause: crates/sql/src/conversions.rs, the arm of `coalesce`, `greatest`, `least` and `nullif`, leaves a string beside a time as it is.
# DataFusion then coerces the string to nanoseconds and leaves the time in milliseconds, and its fold of constants does not compare the
# two. NULLIF never finds them equal. With the arguments the other way round, or beside a column, the query fails with "Assertion failed" or "Invalid comparison operation".
# Right: the same rows as with TIMESTAMP before the string, or a refusal.

- create: t
  columns: {n: long}
  rows:
    - {__time: "2024-03-01T12:00:00Z", n: 1}
    - {__time: "2024-03-02T12:00:00Z", n: 2}
    - {__time: "2024-03-03T12:00:00Z", n: 3}
    - {__time: "2024-03-04T12:00:00Z", n: 4}
- for:
    query count:
      SELECT COUNT(*) FROM t WHERE __time < LEAST(<time>, NOW()): 1
      SELECT COUNT(*) FROM t WHERE __time >= GREATEST(<time>, NOW() - INTERVAL '100' YEAR): 3
      SELECT COUNT(*) FROM t WHERE NULLIF(<time>, TIMESTAMP '2024-03-02') IS NULL: 4
  do:
    - {let: {time: TIMESTAMP '2024-03-02'}, control: {<query>: [[<count>]]}}
    - for: {time parameters: {"'2024-03-02'": [], "?": ["2024-03-02T00:00:00Z"]}}
      with: {parameters: <parameters>}
      right_or_refused: {<query>: [[<count>]]}
