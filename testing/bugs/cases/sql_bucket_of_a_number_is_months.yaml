# `TIME_BUCKET(300, __time)` and `DATE_BIN($1, __time)` with the number 300 make buckets of 300 months, while `'300'` is five minutes.
#
# Promise: docs/reference/sql.md, "A number without a unit is seconds"; README, never silently wrong.
# Cause: `Rewriter::call` in sql/src/rewrite/mod.rs adds the unit only to a string literal. A number, or a string under a cast, is turned into
# text later, which `Length::in_words` reads as months. It is what the fix of sql_minus_negates_first_part_of_interval.py left.
# Right: buckets of 300 seconds, or a refusal.

- create: t
  columns: {}
  rows: [{__time: "2024-03-10T01:01:00Z"}, {__time: "2024-03-10T01:06:00Z"}, {__time: "2024-03-10T01:11:00Z"}]
- let:
    query: SELECT <function>(<length>, __time), COUNT(*) FROM t GROUP BY 1 ORDER BY 1
    rows: [["2024-03-10T01:00:00.000Z", 1], ["2024-03-10T01:05:00.000Z", 1], ["2024-03-10T01:10:00.000Z", 1]]
- for: {function: [TIME_BUCKET, DATE_BIN]}
  do:
    - for: {length: ["'300'", INTERVAL '5' MINUTE]}
      in_order: true
      control: {<query>: <rows>}
    - for: {length parameters: {"300": [], 5 * 60: [], $1: [300], "$1::text": ["300"]}}
      with: {parameters: <parameters>}
      in_order: true
      right_or_refused: {<query>: <rows>}
