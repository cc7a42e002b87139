"""`INSERT` rounds a column's long beyond 2^53, if a `UNION`, a `CASE` or an array has put it beside a double.

Promise: docs/reference/statements.md: an `INSERT` changes no value.
Cause: only numbers in the statement's text were checked, and only in its outermost lists.
Right: a refusal, as for that long alone. A long that is cast, computed with or only compared is no reason for one.
"""
from _drivers_kit import ONE_OF_EACH
from harness import Cluster, promised, run

MIXED = "(SELECT __time, n FROM s UNION ALL SELECT __time, x FROM s)"
ROUNDING = [
    f"(__time, x) {MIXED}",
    f"(__time, x) SELECT MIN(a.__time), a.n FROM {MIXED} a JOIN s ON a.__time = s.__time GROUP BY 2 ORDER BY 2",
    f"(__time, x) SELECT __time, (SELECT MAX(n) FROM {MIXED}) FROM s",
    "(__time, x) SELECT __time, CASE WHEN x > 0 THEN n ELSE x END FROM s",
    "(__time, x) SELECT DISTINCT __time, COALESCE(n, 0.5) FROM s",
    "(__time, x) VALUES (NOW(), 9007199254740992 + 1), (NOW(), 0.5)",
    "(__time, xs) SELECT __time, ARRAY[n, x] FROM s",
    "(__time, xs) VALUES (NOW(), ARRAY[9007199254740993]), (NOW(), ARRAY[0.5])",
]
HARMLESS = [
    "(__time, x) SELECT __time, COALESCE(n - 1, 0.5) FROM s",
    "(__time, x) SELECT __time, COALESCE(n::double, 0.5) FROM s",
    f"(__time, x) SELECT __time, n / 2 FROM {MIXED}",
    f"(__time, x) SELECT __time, n::double FROM {MIXED}",
    "(__time, x) SELECT __time, x FROM s WHERE COALESCE(n, 0.5) > 1",
    "(__time, x) SELECT __time, CASE WHEN x > 0 THEN x ELSE n END FROM s",
    "(__time, x, xs) VALUES (NOW(), 1, ARRAY[1, 2.5]), (NOW(), 0.5, ARRAY[2]), (NOW(), NULL, NULL)",
    "(__time, x) SELECT __time, LAG(x, 1, 0) OVER (ORDER BY n) FROM s",
    "(__time, x) SELECT NOW(), COALESCE(x, n) FROM s GROUP BY ROLLUP (2)",
]


def main():
    with Cluster(*ONE_OF_EACH) as c:
        c.create("s", {"n": "long", "x": "double"})
        c.load("s", [{"__time": "2026-01-01", "n": 2**53 + 1, "x": 0.5}])
        c.create("t", {"x": "double", "xs": "double[]"})
        for rest in ROUNDING + HARMLESS:
            status, reply = c.sql(f"INSERT INTO t {rest}")
            is_refused = status == 400 and any(it in reply["message"] for it in ("would round", "lost digits"))
            promised(is_refused if rest in ROUNDING else status == 200, f"INSERT INTO t {rest} got {status} {reply}")


run(main)
