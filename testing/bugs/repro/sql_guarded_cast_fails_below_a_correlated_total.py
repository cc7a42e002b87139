#!/usr/bin/env python3
"""In a correlated subquery, a guarded cast can fail if it reads the subquery's own column below an aggregate, or if its guard has a subquery too.

Promise: a condition guards what follows it, as users of PostgreSQL and DuckDB expect. docs/reference/sql.md advises TRY_CAST here.
Cause: crates/sql/src/optimizer/detach.rs computes an aggregate for all groups at once, and guards.rs copies no subquery into another.
Right: the answers below.
"""
from harness import *

ANSWERS = {
    "SELECT s, (SELECT MAX(n) FROM u WHERE j = k AND CAST(v AS BIGINT) > 5) FROM t": [["7", 7], ["z", None]],
    "SELECT s FROM t WHERE s IN (SELECT v FROM u) OR EXISTS (SELECT 1 FROM u WHERE CAST(s AS BIGINT) = n)": [["7"], ["z"]],
}


def main():
    with Cluster("--threads", "2") as c:
        c.create("t", {"k": "string", "s": "string"})
        c.create("u", {"j": "string", "v": "string", "n": "long"})
        c.load("t", [{"__time": 0, "k": "n", "s": "7"}, {"__time": 0, "k": "x", "s": "z"}])
        c.load("u", [{"__time": 0, "j": "n", "v": "6", "n": 7}, {"__time": 0, "j": "m", "v": "z", "n": 8}])
        for query, answer in ANSWERS.items():
            reply = c.sql(f"{query} ORDER BY s")[1]
            promised(reply.get("rows") == answer, f"{query} gave {reply.get('rows', reply)}")


run(main)
