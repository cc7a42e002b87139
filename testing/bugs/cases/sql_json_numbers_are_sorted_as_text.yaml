# `MAX`, `ORDER BY` and `> '10'` put a `JSON_VALUE` of 9 above one of 10, though `+`, `GREATEST` and `> 10` read the same values as numbers.
#
# Promise: docs/reference/arrays-and-json.md: wherever it is ordered, its numbers go by their values.
# Cause: only comparisons of two such values, and with a number, knew that they are not plain strings.
# Right: one order in every form and under every name. Strings, and a value with `RETURNING VARCHAR`, keep the order of text.

- create: t
  columns: {id: long, bound: string, j: json}
  rows:
    - {__time: "2026-01-01", id: 1, bound: "10", j: {a: 9, day: "2023-05-01"}}
    - {__time: "2026-01-01", id: 2, bound: "9", j: {a: 10, day: "2024-02-01"}}
    - {__time: "2026-01-01", id: 3, bound: "9", j: {a: -2.5, day: "2024-10-01"}}
    - {__time: "2026-01-01", id: 4, bound: "9", j: {a: 100}}
- let: {A: "JSON_VALUE(j, '$.a')", day: "JSON_VALUE(j, '$.day')"}
- for:
    a rows:
      - [<A>, t]
      - ["COALESCE(<A>, 0)", t]
      - ["GREATEST(<A>, -5)", t]
      - [a, "(SELECT id, bound, <A> AS a FROM t) q"]
      - [a, "(SELECT id, bound, MAX(<A>) AS a FROM t GROUP BY 1, 2) q"]
      - [a, "(SELECT id, bound, <A> AS a FROM t WHERE id < 3 UNION ALL SELECT id, bound, <A> FROM t WHERE id > 2) q"]
  in_order: true
  right:
    SELECT id FROM <rows> ORDER BY <a>: [[3], [1], [2], [4]]
    SELECT <a> AS v FROM <rows> ORDER BY v DESC LIMIT 2: [["100"], ["10"]]
    SELECT DISTINCT <a> FROM <rows> ORDER BY 1 LIMIT 2: [["-2.5"], ["9"]]
    SELECT <a>, COUNT(*) FROM <rows> GROUP BY 1 ORDER BY 2, 1 DESC LIMIT 1: [["100", 1]]
    SELECT MIN(<a>), MAX(<a>), MAX(<a>) + 1, MIN(<a>) FILTER (WHERE id <> 3) FROM <rows>: [["-2.5", "100", 101, "9"]]
    SELECT MAX(<a>) OVER (ORDER BY id), RANK() OVER (ORDER BY <a>) FROM <rows> ORDER BY id: [["9", 2], ["10", 3], ["10", 1], ["100", 4]]
    SELECT LATEST_BY(id, <a>), STRING_AGG(<a>, ' ' ORDER BY <a>) FROM <rows>: [[4, "-2.5 9 10 100"]]
    SELECT PERCENTILE_DISC(0.5) WITHIN GROUP (ORDER BY <a>) FROM <rows>: [["9"]]
    SELECT DISTINCT ON (bound) id FROM <rows> ORDER BY bound, <a> DESC: [[1], [4]]
    SELECT id FROM <rows> WHERE <a> > '10': [[4]]
    SELECT id FROM <rows> WHERE <a> BETWEEN '9' AND '50' ORDER BY id: [[1], [2]]
    SELECT id FROM <rows> WHERE bound < <a> ORDER BY id: [[2], [4]]
  refused:
    - SELECT STRING_AGG(DISTINCT <a>, ' ' ORDER BY <a>) FROM <rows>
    - SELECT id FROM <rows> WHERE <a> > ALL (SELECT bound FROM t)
- in_order: true
  right:
    SELECT MIN(<day>), MAX(<day>), COUNT(*) FILTER (WHERE <day> >= '2024') FROM t: [["2023-05-01", "2024-10-01", 2]]
    SELECT COUNT(*) FROM t WHERE <day> >= '2024-03': [[1]]
    SELECT STRING_AGG(DISTINCT <day>, ' ' ORDER BY <day> DESC) FROM t: [["2024-10-01 2024-02-01 2023-05-01"]]
    SELECT MAX(JSON_VALUE(j, '$.a' RETURNING VARCHAR)) FROM t: [["9"]]
    SELECT id FROM t ORDER BY COALESCE(<day>, <A>): [[4], [1], [2], [3]]
