# A quoted number still makes text of a UNION's numbers if its branch has a GROUP BY: the MAX of 9 and 100 is 9. So does a CASE in a CASE.
#
# And a date that a UNION joins with a NULL shows as a time, which in Tokyo is on the day before.
#
# Promise: docs/reference/sql.md, Types, "a `UNION` refuses such a literal beside numbers", and a date is shown as a date where "`CASE`, `COALESCE` ... or
# their like pick it among dates"; README, never silently wrong.
# Cause: `is_quoted` in sql/src/conversions.rs looks only at the branch's top projection, and not through an aggregate, a subquery or VALUES.
# `read_quoted_numbers` takes an inner CASE of quoted numbers for text. `holds_dates` in sql/src/typing/nested/dates.rs wants dates in every branch of a UNION.
# Right: the answers of the controls, or refusals.

- create: t
  columns: {n: long, d: date}
  rows: [{__time: "2024-03-01", n: 7, d: "2020-01-02"}, {__time: "2024-03-01", n: 9, d: "2020-01-02"}, {__time: "2024-03-01", n: 100, d: "2020-01-02"}]
- for:
    query:
      - SELECT MAX(n) FROM (SELECT n, 1 AS c FROM t UNION ALL SELECT <zero>, COUNT(*) FROM t GROUP BY 1) u
      - SELECT MAX(n) FROM (SELECT n FROM t UNION ALL VALUES (<zero>)) u
      - WITH z AS (SELECT <zero> AS n) SELECT MAX(n) FROM (SELECT n FROM t UNION ALL SELECT n FROM z) u
      - SELECT MAX(CASE WHEN n > 8 THEN n ELSE CASE WHEN n > 0 THEN <zero> END END) FROM t
      - SELECT MAX(n) FROM (SELECT n FROM t UNION ALL SELECT <zero> FROM t GROUP BY ROLLUP(1)) u
      - SELECT MAX(n) FROM (SELECT n FROM t UNION ALL SELECT MAX(<zero>) OVER () FROM t) u
      - SELECT MAX(n) FROM (SELECT n FROM t UNION ALL SELECT (SELECT <zero>)) u
      - SELECT MAX(n) FROM (SELECT n FROM t UNION ALL SELECT z FROM t JOIN (VALUES (<zero>), (NULL)) v(z) ON TRUE) u
      - SELECT MAX(n) FROM (SELECT NULL AS n UNION ALL SELECT <zero> UNION ALL SELECT n FROM t) u
      - SELECT MAX(n) FROM (SELECT n FROM t UNION ALL BY NAME SELECT <zero> AS n) u
      - SELECT MAX(n) FROM (VALUES (9), (100), (<zero>)) v(n)
      - SELECT MAX(COALESCE(n, CASE WHEN n > 0 THEN <zero> END)) FROM t
      - SELECT MAX(GREATEST(n, COALESCE(NULL, <zero>))) FROM t
      - SELECT MAX(CASE WHEN n > 8 THEN n ELSE NULLIF(<zero>, NULL) END) FROM t
      - SELECT MAX(CASE WHEN n > 8 THEN n ELSE (SELECT <zero>) END) FROM t
      - SELECT MAX(CASE WHEN n > 8 THEN n ELSE z END) FROM t, (SELECT <zero> AS z) v
      - SELECT MAX(COALESCE(n, z)) FROM t, (SELECT <zero> AS z) v
      - SELECT MAX(m) FROM (SELECT n, <zero> AS z FROM t) o, LATERAL (SELECT COALESCE(o.n, o.z) AS m) l
      - SELECT MAX(m) FROM (SELECT LEAD(n, 1, COALESCE(NULL, <zero>)) OVER (ORDER BY n) AS m FROM t) u
      - SELECT MAX(x) FROM t CROSS JOIN UNNEST(ARRAY[n, <zero>]) AS u(x)
      - SELECT MAX(x) FROM (SELECT ARRAY[n, z] AS a FROM t, (SELECT <zero> AS z) v) w CROSS JOIN UNNEST(a) AS u(x)
      - SELECT MAX(n) FROM (SELECT n FROM t UNION ALL SELECT x FROM UNNEST(ARRAY[<zero>]) AS u(x)) v
  do:
    - {let: {zero: 0}, control: {<query>: [[100]]}}
    - {let: {zero: "'0'"}, right_or_refused: {<query>: [[100]]}}
- for: {other: [d, "NULL", CAST(NULL AS DATE), (SELECT NULL), CASE WHEN n > 0 THEN d ELSE CAST(NULL AS DATE) END]}
  with: {time_zone: Asia/Tokyo}
  right:
    SELECT MAX(d) FROM (SELECT d FROM t UNION ALL SELECT <other> FROM t) u: [["2020-01-02"]]
