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
    "SELECT s, (SELECT SUM(CAST(v AS BIGINT)) FROM u WHERE j = k) FROM t": [["7", 6], ["z", None]],
    "SELECT s, (SELECT COUNT(*) FROM u WHERE j = k AND 56 / (8 - n) > 5) FROM t": [["7", 1], ["z", 0]],
    "SELECT s, c FROM t, LATERAL (SELECT COUNT(*) AS c FROM u WHERE j = k AND CAST(v AS BIGINT) > 5) l": [["7", 1], ["z", 0]],
    "SELECT s FROM t WHERE 7 IN (SELECT MAX(n) FROM u WHERE j = k AND CAST(v AS BIGINT) > 5 GROUP BY v)": [["7"]],
    "SELECT s FROM t WHERE NOT EXISTS (SELECT 1 FROM u WHERE j = k GROUP BY CAST(v AS BIGINT) HAVING COUNT(*) < 2)": [["z"]],
    # The guard is the outer query's, and equal outer rows stay apart.
    "SELECT j AS s FROM u a WHERE j = 'm' OR (SELECT SUM(CAST(v AS BIGINT)) FROM u WHERE u.j = a.j) = 6": [["m"], ["n"]],
    "SELECT (SELECT COUNT(CAST(v AS BIGINT)) FROM u WHERE j = a.k) AS s FROM (SELECT t.k FROM t, u LIMIT 9) a": [[0], [0], [1], [1]],
    "SELECT s, CASE WHEN s IN (SELECT v FROM u WHERE n = 8) THEN FALSE ELSE (SELECT MAX(j) FROM u WHERE n = CAST(s AS BIGINT)) = 'n' END FROM t": [["7", True], ["z", False]],
    "SELECT s FROM t JOIN u a ON a.n = 7 AND s NOT IN (SELECT v FROM u) AND EXISTS (SELECT 1 FROM u WHERE CAST(s AS BIGINT) = n)": [["7"]],
}
# A row that nothing excludes still fails.
FAILING = "SELECT (SELECT MAX(n) FROM u WHERE u.j = a.j AND CAST(v AS BIGINT) > 5) FROM u a"


def main():
    with Cluster("--threads", "2") as c:
        c.create("t", {"k": "string", "s": "string"})
        c.create("u", {"j": "string", "v": "string", "n": "long"})
        c.load("t", [{"__time": 0, "k": "n", "s": "7"}, {"__time": 0, "k": "x", "s": "z"}])
        c.load("u", [{"__time": 0, "j": "n", "v": "6", "n": 7}, {"__time": 0, "j": "m", "v": "z", "n": 8}])
        for query, answer in ANSWERS.items():
            reply = c.sql(f"{query} ORDER BY s")[1]
            promised(reply.get("rows") == answer, f"{query} gave {reply.get('rows', reply)}")
        promised(c.sql(FAILING)[1].get("code") == "invalid_query", f"{FAILING} did not fail")


run(main)
