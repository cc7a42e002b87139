# A midnight with an offset that is joined to a date by USING is read as an instant, so the join finds other rows than the same one with ON.
#
# Promise: Q14 of PROMISES.md, and README, never silently wrong.
# Cause: crates/sql/src/days.rs does not see the comparison that USING stands for.
# Right: the rows of the control with ON, or a refusal. `NATURAL`, set operations and tuples read it as that day too.

- create: days
  columns: {day: date}
  rows: [{__time: 1700000000000, day: "2024-01-31"}, {__time: 1700000000000, day: "2024-02-01"}]
- create: texts
  columns: {day: string, n: long}
  rows:
    - {__time: 1700000000000, day: "2024-01-31", n: 0}
    - {__time: 1700000000000, day: "2024-01-31T00:00:00+09:00", n: 1}
    - {__time: 1700000000000, day: "2024-01-31 00:00:00-08", n: 2}
- for: {zone: [UTC, America/New_York]}
  with: {time_zone: <zone>}
  control:
    SELECT n, EXTRACT(DAY FROM d.day) FROM days d JOIN texts t ON d.day = t.day: [[0, 31], [1, 31], [2, 31]]
  right_or_refused:
    SELECT n, EXTRACT(DAY FROM d.day) FROM days d JOIN texts t USING (day): [[0, 31], [1, 31], [2, 31]]
  right:
    SELECT COUNT(*) FROM texts JOIN days USING (day): [[3]]
    SELECT COUNT(*) FROM (SELECT day FROM days) d NATURAL JOIN (SELECT day, n FROM texts) t: [[3]]
    SELECT COUNT(*) FROM days JOIN (VALUES ('2024-01-31T00:00:00+09:00')) v(day) USING (day): [[1]]
    SELECT COUNT(*) FROM (SELECT day FROM days INTERSECT SELECT day FROM texts WHERE n = 1): [[1]]
    SELECT COUNT(*) FROM (SELECT day FROM texts WHERE n = 1 INTERSECT SELECT day FROM days): [[1]]
    SELECT COUNT(*) FROM (SELECT day FROM days EXCEPT SELECT day FROM texts WHERE n = 1): [[1]]
    SELECT COUNT(*) FROM (SELECT day FROM days UNION SELECT day FROM texts): [[2]]
    SELECT COUNT(*) FROM (SELECT day FROM days UNION SELECT day FROM texts WHERE n = 1 UNION SELECT day FROM texts WHERE n = 2): [[2]]
    SELECT COUNT(*) FROM texts WHERE (day, 1) IN (SELECT day, 1 FROM days): [[3]]
    SELECT COUNT(*) FROM days WHERE (1, day) IN (SELECT n, day FROM texts): [[1]]
    # Beside times it is an instant.
    SELECT COUNT(*) FROM (SELECT day::timestamp AS day FROM days) d JOIN texts USING (day): [[1]]
    SELECT COUNT(*) FROM (SELECT day::timestamp FROM days UNION SELECT day FROM texts): [[4]]
