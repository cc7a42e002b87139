# Across a change of the clocks, `d + (ts - d)` is not `ts`, and `d + INTERVAL '24' HOUR` is not `d + 24 * INTERVAL '1' HOUR`.
#
# Promise: docs/reference/sql.md, only a date's days go by the calendar; README, never silently wrong.
# Cause: crates/sql/src/day_counts.rs took every 24 hours of an interval for a day. It came with the fix of sql_days_added_to_a_date_miss_the_day.
# Right: hours, and the difference of two times, are exact lengths. Days still go by the calendar.

# New York's clocks went forward on the day `d`. So `ts` is 24 hours after its midnight, and `late` 35 hours.
- create: t
  columns: {d: date, next: date, ts: timestamp, late: timestamp, n: long}
  settings: {replicas: 1}
  rows: [{__time: 1700000000000, d: "2024-03-10", next: "2024-03-11", ts: "2024-03-11T05:00:00Z", late: "2024-03-11T16:00:00Z", n: 1}]
- for:
    condition:
      - d + (ts - d) = ts
      - d + (late - d) = late
      - d - (d - ts) = ts
      - (ts - d) + d = ts
      - d + (late - ts) + (ts - d) = late
      - d + gap = late
      - d + INTERVAL '24' HOUR = ts
      - INTERVAL '1440' MINUTE + d = ts
      - d + INTERVAL '24 hours' = ts
      - d - INTERVAL '-35' HOUR = late
      - d + INTERVAL '35:00' HOUR TO MINUTE = late
      - d + (INTERVAL '24' HOUR + INTERVAL '11' HOUR) = late
      - d + -INTERVAL '-24' HOUR = ts
      - d + 24 * INTERVAL '1' HOUR = ts
      - d + n * INTERVAL '24' HOUR = ts
      - d + n * INTERVAL '24 hours' = ts
      - TIMESTAMPADD(HOUR, 24, d) = ts
      - d + CASE WHEN n > 0 THEN INTERVAL '24' HOUR END = ts
      - d + CASE WHEN n > 0 THEN ts - d ELSE INTERVAL '1' DAY END = ts
      - d + CASE WHEN n > 0 THEN n * INTERVAL '24' HOUR END = ts
      - d + (INTERVAL '1' HOUR + (ts - d)) = ts + INTERVAL '1' HOUR
      - d + INTERVAL '1' DAY = next
      - d + INTERVAL '1 1' DAY TO HOUR = ts
      - d + n * INTERVAL '1' DAY = next
      - d + (next - d) = next
      - d + days = next
      - d + CASE WHEN n > 0 THEN n * INTERVAL '1' DAY END = next
      - d + ((next - d) + INTERVAL '1' HOUR) = ts
      - d + (SELECT MAX(next - d) FROM t) = next
      - d + CASE WHEN n < 0 THEN INTERVAL '1' DAY END IS NULL
  with: {time_zone: America/New_York}
  right:
    SELECT COUNT(*) FROM (SELECT *, late - d AS gap, next - d AS days FROM t) v WHERE <condition>: [[1]]
