#!/usr/bin/env python3
"""A plain string with a fraction fails beside a long, if the query only unnests some JSON. It used to be cut, as documented.

Promise: docs/reference/sql.md, "`'3.5' + 1` is 4". Only a string that may come from `JSON_VALUE` is excepted, and the query has none.
Cause: `may_read_json` in crates/sql/src/origins.rs follows no column, and now takes any of `PATH_FUNCTIONS` in its input for the source.
Right: 9, as without the `UNNEST`. A fraction that does come from JSON is still never cut.
"""
from _sql import *

ROWS = "(SELECT n, s, JSON_VALUE(j, '$.price') AS price FROM t)"
QUERIES = [
    f"SELECT {{0}} * n FROM {ROWS} r",
    f"SELECT TRIM({{0}}) * n FROM {ROWS} r, UNNEST(ARRAY[1]) u(x)",
    f"SELECT x * n FROM {ROWS} r, UNNEST(ARRAY[{{0}}]) u(x)",
    f"SELECT MAX({{0}}) * MAX(n) FROM {ROWS} r GROUP BY price",
    f"SELECT {{0}} * n FROM {ROWS} r GROUP BY s, n, price",
    f"SELECT MAX({{0}}) OVER () * n FROM {ROWS} r",
    f"SELECT (SELECT MAX({{0}}) FROM {ROWS} r) * n FROM t",
    f"SELECT r.{{0}} * t.n FROM t JOIN {ROWS} r ON r.n = t.n",
    f"SELECT x * 3 FROM (SELECT s AS x FROM t WHERE n < 0 UNION SELECT {{0}} FROM {ROWS} r) v",
]


def main():
    with Cluster("--servers", "1", "--ingesters", "1", "--threads", "2") as c:
        c.create("t", {"n": "long", "s": "string", "j": "json"})
        c.load("t", [{"__time": START, "n": 3, "s": "3.5", "j": {"items": [1], "price": 3.5}}])
        control(c, "SELECT SUM(s * n) FROM t", [[9]])
        right(c, "SELECT SUM(s * n) FROM t, UNNEST(JSON_QUERY_ARRAY(j, '$.items')) u(item)", [[9]])
        for query in QUERIES:
            right(c, query.format("s"), [[9]])
            right_or_refused(c, query.format("price"), [[10.5]])


run(main)
