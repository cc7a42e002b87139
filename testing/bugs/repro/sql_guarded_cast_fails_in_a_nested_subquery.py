#!/usr/bin/env python3
"""In a correlated subquery, a guarded cast of its own column can still fail below two levels of aggregates or windows.

Promise: docs/reference/sql.md, "a condition guards those after it".
Cause: crates/sql/src/optimizer/detach.rs computed only a subquery's uppermost aggregate or window for each outer row.
A key filter hid that if the outer rows were few, and came straight from a scan.
Right: the answer of TRY_CAST.
"""
from _sql import *

TWO_LEVELS = "SELECT DISTINCT k, (SELECT MAX(r) FROM (SELECT RANK() OVER (ORDER BY v) AS r FROM u WHERE j = k AND CAST(v AS BIGINT) > 5) w)"
QUERIES = [
    f"{TWO_LEVELS} FROM many",
    f"{TWO_LEVELS} FROM (VALUES ('n')) t(k)",
    f"{TWO_LEVELS} FROM (SELECT j AS k FROM u) o WHERE k NOT IN (SELECT j FROM u WHERE v = 'z')",
    "SELECT k, 1 FROM t WHERE EXISTS (SELECT 1 FROM u a WHERE a.j = k AND (SELECT SUM(CAST(v AS BIGINT)) FROM u WHERE u.j = a.j) > 0)",
]


def main():
    with Cluster("--servers", "1", "--ingesters", "1", "--threads", "2") as c:
        c.create("t", {"k": "string"})
        c.create("u", {"j": "string", "v": "string"})
        c.load("t", [{"__time": START, "k": "n"}])
        c.load("u", [{"__time": START, "j": "n", "v": "6"}, {"__time": START, "j": "m", "v": "z"}])
        c.create("many", {"k": "string"})
        c.load("many", [{"__time": START, "k": "n"}] * 70_000)
        control(c, f"{TWO_LEVELS} FROM t", [["n", 1]])
        for query in QUERIES:
            control(c, query.replace("CAST", "TRY_CAST"), [["n", 1]])
            right(c, query, [["n", 1]])


run(main)
