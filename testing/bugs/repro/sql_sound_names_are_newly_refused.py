"""Names that mean one column are refused: a table's name above its PIVOT or UNPIVOT, and `n` beside an alias "n:other".

Promise: UP1: a query or a view that 0.4 answered rightly goes on working.
Cause: crates/sql/src/resolve/scopes.rs gives a PIVOT or UNPIVOT a private alias, which hides its table's name. `repeated_name` in
crates/sql/src/resolve/ambiguous.rs takes any alias that has its column's name before a colon for one of DataFusion's.
Right: the answers of 0.4.
"""
from _drivers_kit import ONE_OF_EACH
from harness import Cluster, need, promised, run

CONTROL = ('SELECT s FROM e UNPIVOT (v FOR k IN (n)) WHERE v = 3', [['b']])
CASES = [
    ('SELECT e.s FROM e UNPIVOT (v FOR k IN (n)) WHERE v = 3', [['b']]),
    ("SELECT e.n FROM e PIVOT (SUM(x) FOR s IN ('b' AS b)) WHERE b > 0", [[3]]),
    ('SELECT MAX(n) FROM (SELECT a.n, b.n AS "n:other" FROM e a JOIN e b ON a.n = b.n + 1) pairs', [[4]]),
]


def main():
    with Cluster(*ONE_OF_EACH) as c:
        c.create("e", {"s": "string", "n": "long", "x": "double"})
        rows = [("a", 1, 0.5), ("A", 2, 1.5), ("b", 3, 2.5), ("12", 4, 3.5)]
        c.load("e", [{"__time": f"2026-03-0{n}T10:00:00Z", "s": s, "n": n, "x": x} for s, n, x in rows])
        need(c.rows(CONTROL[0]) == CONTROL[1], "the control failed")
        for query, wanted in CASES:
            status, reply = c.sql(query)
            got = reply["rows"] if status == 200 else reply
            promised(got == wanted, f"{query} gave {got}, not {wanted}")


run(main)
