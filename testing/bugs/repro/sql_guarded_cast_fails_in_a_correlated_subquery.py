#!/usr/bin/env python3
"""In a correlated subquery, a cast of an outer column can fail on rows that a condition excludes.

Promise: a condition guards what follows it, as users of PostgreSQL and DuckDB expect.
Cause: crates/sql/src/optimizer/guards.rs copies no guard into a subquery, and an aggregate's subquery needs equalities to become a join.
Right: the answers below.
"""
from harness import *

ANSWERS = {
    "SELECT s FROM t WHERE k = 'x' OR EXISTS (SELECT 1 FROM u WHERE CAST(s AS BIGINT) = n)": [["7"], ["z"]],
    "SELECT s, (SELECT MAX(n) FROM u WHERE j = k AND CAST(s AS BIGINT) = n) FROM t": [["7", 7], ["z", None]],
}


def main():
    with Cluster("--threads", "2") as c:
        c.create("t", {"k": "string", "s": "string"})
        c.create("u", {"j": "string", "n": "long"})
        c.load("t", [{"__time": 0, "k": "n", "s": "7"}, {"__time": 0, "k": "x", "s": "z"}])
        c.load("u", [{"__time": 0, "j": "n", "n": 7}])
        for query, answer in ANSWERS.items():
            reply = c.sql(f"{query} ORDER BY s")[1]
            promised(reply.get("rows") == answer, f"{query} gave {reply.get('rows', reply)}")


run(main)
