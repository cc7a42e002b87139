# Paging by `WHERE v > last ORDER BY v` skips rows, if `v` is a JSON_VALUE of which only some values spell numbers, as short ids and versions do.
# Promise: README: no answer is silently wrong. 0.4.1 gave every row once, since it ordered and compared by the text.
# Cause: ORDER BY puts all numbers before the other strings, but `>` beside a plain string goes by the text unless both are numbers.
# Right: the rows after a value are those that ORDER BY puts after it, whichever order that is. Or the query is refused.
- create: t
  columns: {j: json}
  rows: [{__time: "2024-03-01", j: {id: "1a"}}, {__time: "2024-03-01", j: {id: "9"}}, {__time: "2024-03-01", j: {id: "2b"}}]
- control:
    SELECT COUNT(*) FROM t WHERE JSON_VALUE(j, '$.id' RETURNING VARCHAR) > '1a': [[2]]
- for: {last: ["1a", "9", "2b"]}
  right_or_refused:
    ? SELECT (SELECT COUNT(*) FROM t WHERE JSON_VALUE(j, '$.id') > '<last>') + place FROM
      (SELECT JSON_VALUE(j, '$.id') AS id, ROW_NUMBER() OVER (ORDER BY JSON_VALUE(j, '$.id')) AS place FROM t) WHERE id = '<last>'
    : [[3]]
- create: u
  columns: {j: json}
  rows:
    - {__time: "2024-03-01", j: {id: "1a", n: 9, version: "1.1", day: "2023-05-01"}}
    - {__time: "2024-03-01", j: {id: 9, n: 10, version: "1.10", day: "2024-02-01"}}
    - {__time: "2024-03-01", j: {id: "2b", n: none, version: "1.2", day: "2024-10-01"}}
- let: {id: "JSON_VALUE(j, '$.id')", n: "JSON_VALUE(j, '$.n')", version: "JSON_VALUE(j, '$.version')", day: "JSON_VALUE(j, '$.day')"}
- in_order: true
  right:
    SELECT <n> FROM u WHERE <n> > '9' ORDER BY 1: [["10"], [none]]
    SELECT <n> FROM u WHERE <n> < 'none' ORDER BY 1 DESC: [["10"], ["9"]]
    SELECT <day> FROM u WHERE <day> >= '2024-01' ORDER BY 1: [["2024-02-01"], ["2024-10-01"]]
    SELECT <day> FROM u WHERE <day> >= '2024' ORDER BY __time, JSON_VALUE(j, '$.day' RETURNING VARCHAR): [["2024-02-01"], ["2024-10-01"]]
    SELECT v FROM (SELECT JSON_VALUE(j, '$.id' RETURNING VARCHAR) AS v FROM u) WHERE v > '1a' ORDER BY v: [["2b"], ["9"]]
  right_or_refused:
    SELECT <id> FROM u WHERE <id> > '9' ORDER BY 1 LIMIT 2: [["1a"], ["2b"]]
    SELECT <id> FROM u WHERE <id> > '1a' ORDER BY 1 LIMIT 2: [["2b"]]
    SELECT <id> FROM u WHERE <id> BETWEEN '9' AND '2b' ORDER BY 1: [["9"], ["1a"], ["2b"]]
    SELECT v FROM (SELECT <id> AS v FROM u) WHERE '1a' > v ORDER BY v DESC: [["9"]]
    SELECT <version> FROM u WHERE <version> > '1.1' ORDER BY 1: [["1.10"], ["1.2"]]
    SELECT <day> FROM u WHERE <day> >= '2024' ORDER BY 1: [["2024-02-01"], ["2024-10-01"]]
- with: {parameters: ["1a"]}
  right_or_refused:
    SELECT <id> FROM u WHERE <id> > ? ORDER BY 1: [["2b"]]
