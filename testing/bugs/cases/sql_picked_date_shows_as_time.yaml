# A date that a window or a scalar subquery picks shows as a time, and so in Tokyo's zone as 15:00Z of the day before.
#
# Promise: docs/reference/sql.md, Types: "A date is the same day in any zone", and "A result shows it as a date, also under `MIN` or `MAX`".
# Cause: crates/sql/src/typing/nested/dates.rs, `is_date`, follows a column through aggregates, but not through windows or scalar subqueries.
# Right: what `MAX(d)` gives.

- create: t
  columns: {d: date}
  rows: [{__time: "2024-03-01", d: "2024-03-05"}]
- for:
    zone: [Asia/Tokyo, UTC, America/New_York]
    query:
      - SELECT MAX(d) FROM t
      - SELECT MAX(d) OVER () FROM t
      - SELECT FIRST_VALUE(d) OVER (ORDER BY __time) FROM t
      - SELECT LAG(d, 0) OVER (ORDER BY __time) FROM t
      - SELECT (SELECT MAX(d) FROM t)
      - SELECT (SELECT MAX(u.d) FROM t u WHERE u.__time = t.__time) FROM t
      - SELECT MAX((SELECT MIN(d) FROM t)) FROM t
      - SELECT x FROM t, LATERAL (SELECT t.d AS x) u
      - SELECT LATEST_BY(d, __time) FROM t
      - SELECT MAX(CASE WHEN d IS NULL THEN NULL ELSE COALESCE(d, d) END) FROM t
  with: {time_zone: <zone>}
  right: {<query>: [["2024-03-05"]]}
