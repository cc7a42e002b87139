# A plain string with a fraction fails beside a long, if the query only unnests some JSON. It used to be cut, as documented.
#
# Promise: docs/reference/sql.md, "`'3.5' + 1` is 4". Only a string that may come from `JSON_VALUE` is excepted, and the query has none.
# Cause: `may_read_json` in crates/sql/src/origins.rs follows no column, and now takes any of `PATH_FUNCTIONS` in its input for the source.
# Right: 9, as without the `UNNEST`. A fraction that does come from JSON is still never cut.

- create: t
  columns: {n: long, s: string, j: json}
  rows: [{__time: 1700000000000, n: 3, s: "3.5", j: {items: [1], price: 3.5}}]
- control:
    SELECT SUM(s * n) FROM t: [[9]]
  right:
    SELECT SUM(s * n) FROM t, UNNEST(JSON_QUERY_ARRAY(j, '$.items')) u(item): [[9]]
- let:
    rows: (SELECT n, s, JSON_VALUE(j, '$.price') AS price FROM t)
- for:
    query:
      - SELECT <it> * n FROM <rows> r
      - SELECT TRIM(<it>) * n FROM <rows> r, UNNEST(ARRAY[1]) u(x)
      - SELECT x * n FROM <rows> r, UNNEST(ARRAY[<it>]) u(x)
      - SELECT MAX(<it>) * MAX(n) FROM <rows> r GROUP BY price
      - SELECT <it> * n FROM <rows> r GROUP BY s, n, price
      - SELECT MAX(<it>) OVER () * n FROM <rows> r
      - SELECT (SELECT MAX(<it>) FROM <rows> r) * n FROM t
      - SELECT r.<it> * t.n FROM t JOIN <rows> r ON r.n = t.n
      - SELECT x * 3 FROM (SELECT s AS x FROM t WHERE n < 0 UNION SELECT <it> FROM <rows> r) v
  do:
    - {let: {it: s}, right: {<query>: [[9]]}}
    - {let: {it: price}, right_or_refused: {<query>: [[10.5]]}}
