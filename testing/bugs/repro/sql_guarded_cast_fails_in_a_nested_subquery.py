#!/usr/bin/env python3
"""In a correlated subquery, a guarded cast of its own column can still fail below two levels of aggregates or windows.

Promise: docs/reference/sql.md, "a condition guards those after it". It advises TRY_CAST here.
Cause: crates/sql/src/optimizer/detach.rs computes only a subquery's uppermost aggregate or window for each outer row.
Right: the answer of TRY_CAST.
"""
from _sql import *

QUERY = "SELECT k, (SELECT MAX(r) FROM (SELECT RANK() OVER (ORDER BY v) AS r FROM u WHERE j = k AND CAST(v AS BIGINT) > 5) w) FROM t"


def main():
    with Cluster("--servers", "1", "--ingesters", "1", "--threads", "2") as c:
        c.create("t", {"k": "string"})
        c.create("u", {"j": "string", "v": "string"})
        c.load("t", [{"__time": START, "k": "n"}])
        c.load("u", [{"__time": START, "j": "n", "v": "6"}, {"__time": START, "j": "m", "v": "z"}])
        control(c, QUERY.replace("CAST", "TRY_CAST"), [["n", 1]])
        right(c, QUERY, [["n", 1]])


run(main)
