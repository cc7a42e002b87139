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
    "SELECT __time, n AS v FROM t UNION ALL SELECT __time, x FROM t ORDER BY 2 LIMIT 1": 0.5,
    "SELECT __time, LEAST(v, 7) AS v FROM (SELECT __time, COALESCE(n, x) AS v FROM t)": 7.0,
    "SELECT __time, v FROM (SELECT n AS v FROM t UNION ALL SELECT x FROM t) u JOIN t ON v = x": 0.5,
    "SELECT __time, LEAST(n, 1e17) AS v FROM t": 1e17,
}
ROUNDING = [
    "SELECT __time, GREATEST(n, 1e6) FROM t",
    "SELECT __time, NULLIF(n, x) FROM t",
    "SELECT __time, CASE WHEN x > 0 THEN 9223372036854775807 ELSE x END FROM t",
    "SELECT * FROM (SELECT __time, n AS v FROM t UNION ALL SELECT __time, x FROM t) WHERE v > 1000",
    "SELECT __time, n FROM t UNION ALL SELECT __time, x FROM t ORDER BY 2 DESC LIMIT 1",
    "SELECT __time, n FROM t UNION SELECT __time, x FROM t",
    "SELECT __time, GREATEST(v, 7) FROM (SELECT __time, COALESCE(n, x) AS v FROM t)",
    "SELECT __time, v FROM t LEFT JOIN (SELECT n AS v FROM t UNION ALL SELECT x FROM t) u ON v <> x",
    "SELECT __time, COALESCE(n, x) FROM t EXCEPT SELECT __time, COALESCE(x, n) FROM t",
    "SELECT __time, COALESCE((SELECT MAX(COALESCE(n, x)) FROM t), x) FROM t",
]


def main():
    with Cluster(*ONE_OF_EACH) as c:
        c.create("t", {"n": "long", "x": "double"})
        c.create("capped", {"v": "double"})
        c.load("t", [{"__time": "2026-01-01", "n": 2**60 + 1, "x": 0.5}])
        for query, value in QUERIES.items():
            control(c, f"SELECT v FROM ({query})", [[value]])
            status, reply = c.sql(f"INSERT INTO capped (__time, v) {query}")
            promised(status == 200, f"{query} gives only {value}, but its INSERT got {reply}")
        for query in ROUNDING:
            status, reply = c.sql(f"INSERT INTO capped (__time, v) {query}")
            promised(status == 400 and "would round" in reply["message"], f"the INSERT of {query} got {status} {reply}")
        stored = sorted(v for v, in c.rows("SELECT v FROM capped"))
        promised(stored == sorted(QUERIES.values()), f"the table has {stored}")


run(main)
