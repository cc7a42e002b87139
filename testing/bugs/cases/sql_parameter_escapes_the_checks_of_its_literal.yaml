# `\1` in a replacement is still the digit 1 if it is a parameter, has a cast, or stands between `$$`.
# `CEIL(EXTRACT(MONTH FROM t) / ?)` still rounds down. The plain literals are refused.
#
# Promise: docs/reference/sql.md: parameters mean what their literals mean, and `\1` is refused outside Druid's route.
# Cause: `postgres_forms` in crates/sql/src/parse/slips.rs runs before parameters are filled in, and knows only bare literals.
# Right: PostgreSQL's answer, or a refusal.

- create: t
  columns: {s: string}
  rows: [{__time: "2024-01-10", s: a5b}]
- with: {parameters: ['$1$1']}
  control:
    SELECT REGEXP_REPLACE(s, '(\d)', ?) FROM t: [[a55b]]
- with: {parameters: ['\1\1']}
  right_or_refused:
    SELECT REGEXP_REPLACE(s, '(\d)', ?) FROM t: [[a55b]]
- right_or_refused:
    SELECT REGEXP_REPLACE(s, '(\d)', '\1\1'::varchar) FROM t: [[a55b]]
    SELECT REGEXP_REPLACE(s, '(\d)', $$\1\1$$) FROM t: [[a55b]]
- with: {parameters: [3]}
  right_or_refused:
    SELECT CAST(CEIL(EXTRACT(MONTH FROM __time) / ?) AS BIGINT) FROM t: [[1]]
- for:
    value query:
      - [3, "SELECT COUNT(*) FROM t WHERE ROUND(EXTRACT(MONTH FROM __time) / ?) = 0"]
      - [3, "SELECT CEIL(EXTRACT(MONTH FROM __time) / CAST(? AS INTEGER)) FROM t"]
      - ["3", "SELECT CEIL(EXTRACT(MONTH FROM __time) / (? + 0)) FROM t"]
      - [month, "SELECT COUNT(*) FROM t WHERE CEIL(DATE_PART(?, __time) / 3) = 0"]
      - ['\1', "SELECT COUNT(*) FROM t WHERE REGEXP_REPLACE(s, '(5)', ?) = 'a1b'"]
      - ['\1', "SELECT REGEXP_REPLACE(s, '(5)', 'x' || ?) FROM t"]
      - [1, 'SELECT interval - ? FROM (SELECT 5 AS "interval") q']
      - [24, "SELECT __time - INTERVAL ? * 7 HOUR FROM t"]
  with: {parameters: [<value>]}
  refused: [<query>]
