#!/usr/bin/env python3
"""The JSON values 1 and 1.0 are not equal.

Promise: README, never silently wrong. docs/reference/arrays-and-json.md: "JSON values can be tested for equality". They are equal in
PostgreSQL's `jsonb`.
Cause: crates/sql/src/typing/nested/lower.rs compares and groups JSON as its text, in which 1 and 1.0 differ.
Right: the answers of the controls, or refusals. The answers of `ANSWERS`, in which a value keeps its own text.
"""
from harness import *

CASES = [  # The query, its control, and the right answer.
    ("COUNT(*) FROM t WHERE JSON_QUERY(j, '$.a') = '1'", "COUNT(*) FROM t WHERE JSON_VALUE(j, '$.a') = 1", 2),
    ("COUNT(DISTINCT j) FROM t", "COUNT(DISTINCT JSON_VALUE(j, '$.a' RETURNING DOUBLE)) FROM t", 1),
]
Q = "JSON_QUERY(j, '$.a')"
LONG = list(range(1, 8))
# The rows of `u`, whose `n` is their place. Those of `v` are the first of each class, spelled otherwise.
VALUES = [1, 1.0, 2.0, "1", "1.0", [1, 2.0], [1.0, 2], 9007199254740993, 9007199254740992.0, LONG, [float(it) for it in LONG], None]
OTHERS = [1.0, 2, [1.0, 2.0], 9007199254740992]
ANSWERS = {
    f"n FROM u WHERE {Q} = '1.0' ORDER BY n": [0, 1],
    f"n FROM u WHERE {Q} = '{LONG}' ORDER BY n": [9, 10],
    f"n FROM u WHERE {Q} IN ('2', '\"1\"', '[1,2]', '9007199254740992') ORDER BY n": [2, 3, 5, 6, 8],
    f"COUNT(*) FROM u WHERE {Q} <> '1'": [9],
    f"COUNT(*) FROM u WHERE {Q} NOT IN ('1', '2')": [8],
    f"COUNT(*) FROM u WHERE {Q} IS DISTINCT FROM PARSE_JSON('1')": [10],
    f"COUNT(*) FROM u WHERE CASE {Q} WHEN PARSE_JSON('1') THEN TRUE END": [2],
    f"COUNT(NULLIF({Q}, PARSE_JSON('1'))) FROM u": [9],
    f"TO_JSON_STRING(NULLIF({Q}, PARSE_JSON('1'))) FROM u WHERE n = 2": ["2.0"],
    "COUNT(*) FROM u WHERE j = JSON_OBJECT('a': 1)": [2],
    f"COUNT(*) FROM u WHERE TO_JSON_STRING({Q}) = '1'": [1],
    "COUNT(*) FROM u JOIN v ON u.j = v.j": [6],
    "COUNT(*) FROM u JOIN v USING (j)": [6],
    "COUNT(*) FROM u FULL JOIN v ON u.j = v.j": [12],
    "COUNT(*) FROM u WHERE j IN (SELECT j FROM v)": [6],
    "COUNT(*) FROM u WHERE j NOT IN (SELECT j FROM v)": [6],
    "COUNT(*) FROM u WHERE j = ANY (SELECT j FROM v)": [6],
    "COUNT(*) FROM u WHERE (j, n) IN (SELECT j, n FROM v)": [1],
    "(SELECT COUNT(*) FROM u WHERE u.j = v.j) FROM v ORDER BY n": [2, 1, 2, 1],
    "(SELECT c FROM (SELECT j, COUNT(*) c FROM u GROUP BY j) g WHERE g.j = v.j) FROM v ORDER BY n": [2, 1, 2, 1],
    "n FROM v WHERE j IN (SELECT DISTINCT j FROM u WHERE u.n > v.n + 1) ORDER BY n": [2, 3],
    "COUNT(*) FROM u GROUP BY j ORDER BY MIN(n)": [2, 1, 1, 1, 2, 1, 1, 2, 1],
    f"COUNT(*) FROM u GROUP BY {Q} HAVING {Q} = '1.0'": [2],
    "JSON_VALUE(j, '$.a') FROM u WHERE n < 3 GROUP BY ROLLUP (j) ORDER BY COUNT(*)": ["2.0", "1.0", None],
    "COUNT(*) FROM (SELECT DISTINCT j FROM u)": [9],
    "COUNT(*) FROM (SELECT DISTINCT JSON_QUERY_ARRAY(j, '$.a') FROM u)": [9],
    "JSON_VALUE(j, '$.a') FROM (SELECT DISTINCT j FROM u WHERE n = 2)": ["2.0"],
    "COUNT(DISTINCT (j, n < 20)) FROM u": [9],
    "APPROX_COUNT_DISTINCT(j) FROM u": [9],
    "ARRAY_LENGTH(ARRAY_AGG(DISTINCT j)) FROM u": [9],
    "COUNT(*) FROM (SELECT j FROM u UNION SELECT j FROM v)": [9],
    "COUNT(*) FROM (SELECT j FROM u INTERSECT SELECT j FROM v)": [4],
    "COUNT(*) FROM (SELECT j FROM u EXCEPT SELECT j FROM v)": [5],
    "COUNT(*) OVER (PARTITION BY j) FROM u WHERE n < 3 ORDER BY n": [2, 2, 1],
    "RANK() OVER (ORDER BY j) FROM u WHERE n < 3 ORDER BY n": [1, 1, 3],
    f"n FROM u WHERE n < 3 ORDER BY {Q}, n DESC": [1, 0, 2],
    "n FROM u WHERE ARRAY_CONTAINS(JSON_QUERY_ARRAY(j, '$.a'), 2.0) ORDER BY n": [2, 5, 6, 9, 10],
    "n FROM u WHERE ARRAY_OVERLAP(JSON_QUERY_ARRAY(j, '$.a'), ARRAY[7]) ORDER BY n": [9, 10],
    "COUNT(*) FROM u CROSS JOIN UNNEST(JSON_QUERY_ARRAY(j, '$.a')) AS e(x) WHERE x = '2'": [5],
}


def main():
    with Cluster("--servers", "1", "--ingesters", "1", "--threads", "2") as c:
        c.create("t", {"j": "json"})
        c.load("t", [{"__time": "2024-03-01", "j": {"a": a}} for a in (1, 1.0)])
        for query, control, right in CASES:
            need(c.rows("SELECT " + control) == [[right]], f"the control {control} is wrong")
            status, reply = c.sql("SELECT " + query)
            need(status in (200, 400), f"{query} got {status} {reply}")
            promised(status == 400 or reply["rows"] == [[right]], f"SELECT {query} gave {reply.get('rows')}, not {right}")
        summaries = [{"by": ["j"], "aggregates": ["COUNT(*)"], "where": "n < 3"}]
        for table, values in [("u", VALUES), ("v", OTHERS)]:
            c.create(table, {"j": "json", "n": "long"}, summaries=summaries)
            c.load(table, [{"__time": "2024-03-01", "j": {"a": a}, "n": n} for n, a in enumerate(values)])
        for query, right in ANSWERS.items():
            reply = c.sql("SELECT " + query)[1]
            promised(reply.get("rows") == [[it] for it in right], f"SELECT {query} gave {reply.get('rows', reply)}, not {right}")


run(main)
