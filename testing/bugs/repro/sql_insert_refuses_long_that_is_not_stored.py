"""`INSERT ... SELECT LEAST(n, 1e6)` is refused for a large `n`, although it stores only 1e6.

So are a `CASE` whose branch with a large literal is never taken, `NULLIF(x, n)`, and a `UNION` whose large rows a `WHERE` removes.
Promise: UP1, and docs/reference/statements.md, by which only a long that would lose its digits is refused. 0.4.0 stores the right values.
Cause: `guard` in crates/sql/src/typing/stored.rs wraps each operand that might be passed on, and so fails before one has been chosen.
Right: the rows are inserted.
"""
from _drivers_kit import ONE_OF_EACH
from _sql import control
from harness import Cluster, promised, run

QUERIES = {
    "SELECT __time, LEAST(n, 1e6) AS v FROM t": 1e6,
    "SELECT __time, NULLIF(x, n) AS v FROM t": 0.5,
    "SELECT __time, CASE WHEN x < 0 THEN 9223372036854775807 ELSE x END AS v FROM t": 0.5,
    "SELECT * FROM (SELECT __time, n AS v FROM t UNION ALL SELECT __time, x FROM t) WHERE v < 1000": 0.5,
}


def main():
    with Cluster(*ONE_OF_EACH) as c:
        c.create("t", {"n": "long", "x": "double"})
        c.create("capped", {"v": "double"})
        c.load("t", [{"__time": "2026-01-01", "n": 2**60 + 1, "x": 0.5}])
        for query, value in QUERIES.items():
            control(c, f"SELECT v FROM ({query})", [[value]])
            status, reply = c.sql(f"INSERT INTO capped (__time, v) {query}")
            promised(status == 200, f"{query} gives only {value}, but its INSERT got {reply}")


run(main)
