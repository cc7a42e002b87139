#!/usr/bin/env python3
"""A cast that a condition guards fails on the excluded rows if it is a join's key, or if a scan can compute it but not its guard.

Promise: docs/reference/sql.md: a condition guards what follows it, as users of PostgreSQL and DuckDB expect.
Cause: the planner takes a condition apart, and computes each part where that is cheapest (crates/sql/src/optimizer/guards.rs).
Right: the answers below, and an error only for a row that the guard lets through.
"""
from harness import *

CAST = "CAST(s AS BIGINT)"
ANSWERS = {
    f"SELECT s, n FROM t LEFT JOIN u ON k = 'n' AND {CAST} = n": [["7", 7], ["8", None], ["z", None]],
    f"SELECT s, n FROM u RIGHT JOIN t ON REGEXP_LIKE(s, '^[0-9]+$') AND n > 0 AND n = {CAST}": [["7", 7], ["8", None], ["z", None]],
    f"SELECT s, n FROM t FULL JOIN u ON d <> 0 AND 14 / d = n": [["7", 7], ["8", None], ["z", None]],
    f"SELECT s FROM t JOIN u ON k = j AND {CAST} = n": [["7"]],
    f"SELECT s FROM t, u WHERE k = j AND {CAST} > n": [["8"]],
    f"SELECT s FROM t WHERE EXISTS (SELECT 1 FROM u WHERE k = 'n' AND {CAST} = n)": [["7"]],
    f"SELECT s FROM t WHERE k = 'x' OR {CAST} IN (SELECT n FROM u)": [["7"], ["z"]],
    f"SELECT s FROM t WHERE k = (SELECT MAX(j) FROM u) AND {CAST} > 7": [["8"]],
    f"SELECT s FROM t WHERE k IN (SELECT j FROM u) AND {CAST} > 7": [["8"]],
}


def main():
    with Cluster("--threads", "2") as c:
        c.create("t", {"k": "string", "s": "string", "d": "long"})
        c.create("u", {"j": "string", "n": "long"})
        c.load("t", [{"__time": 0, "k": k, "s": s, "d": d} for k, s, d in [("n", "7", 2), ("n", "8", 1), ("x", "z", 0)]])
        c.load("u", [{"__time": 0, "j": "n", "n": 7}])
        replies = {query: c.sql(f"{query} ORDER BY s")[1] for query in ANSWERS}
        wrong = {query: reply.get("rows", reply) for query, reply in replies.items() if reply.get("rows") != ANSWERS[query]}
        promised(not wrong, f"{len(wrong)} of {len(ANSWERS)} queries lack their answer: {wrong}")
        code, reply = c.sql(f"SELECT s FROM t LEFT JOIN u ON k = 'x' AND {CAST} = n")
        promised(code == 400, f"a cast of 'z' that its guard lets through gave {code} {reply}")


run(main)
