# Outside UTC, the TIME_BUCKET or DATE_BIN of a time never equals that of a date in the same bucket, so "this month" has no rows.
#
# Promise: docs/reference/sql.md, these two functions "ignore the zone"; README, never silently wrong. In New York,
# `TIME_BUCKET('1 month', __time) = TIME_BUCKET('1 month', CURRENT_DATE)` matches nothing, nor does `>=`, nor does a join of events with monthly
# targets. 0.3.0 gives the answers of UTC for these days, which lie in the middle of their buckets.
# Cause: `DayCounter::rewrite` in crates/sql/src/day_counts.rs moves the start of a date's bucket to midnight in the zone, and that of a time
# stays at midnight in UTC. With an origin, the two differ for as long as the clocks differ from those at the origin.
# Right: the answers in UTC.

- create: events
  columns: {n: long}
  settings: {replicas: 1}
  rows: [{__time: "2024-07-17T15:00:00Z", n: 1}]
- create: targets
  columns: {d: date}
  settings: {replicas: 1}
  rows: [{__time: "2024-07-01T12:00:00Z", d: "2024-07-17"}]
- for:
    query:
      - SELECT (SELECT COUNT(*) FROM targets t WHERE TIME_BUCKET('1 day', t.d) = TIME_BUCKET('1 day', o.d)) FROM targets o
      - SELECT COUNT(*) FROM events WHERE TIME_BUCKET('1 month', __time) = TIME_BUCKET('1 month', DATE '2024-07-01')
      - SELECT COUNT(*) FROM events WHERE TIME_BUCKET('1 month', __time) = TIME_BUCKET('1 month', DATE '2024-07-17')
      - SELECT COUNT(*) FROM events WHERE TIME_BUCKET('1 month', __time) >= TIME_BUCKET('1 month', DATE '2024-07-17')
      - SELECT COUNT(*) FROM events e JOIN targets t ON TIME_BUCKET('7 days', e.__time) = TIME_BUCKET('7 days', t.d)
      - SELECT COUNT(*) FROM events e JOIN targets t ON DATE_BIN('7 days', e.__time, DATE '2024-01-01') = DATE_BIN('7 days', t.d, DATE '2024-01-01')
  do:
    - control: {<query>: [[1]]}
    - for: {zone: [America/New_York, Europe/Berlin]}
      with: {time_zone: <zone>}
      right: {<query>: [[1]]}
