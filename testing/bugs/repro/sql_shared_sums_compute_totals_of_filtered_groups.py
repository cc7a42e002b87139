"""A grouped WITH query whose uses compare sums of doubles fails on a total of a group that nobody reads.

Promise: UP1: a query that 0.4 answered rightly goes on working.
Cause: `pin` in crates/sql/src/optimizer/inexact.rs makes each copy compute the totals that any copy needs. They stay in the
copy without the condition, although the copies then differ and share nothing.
Right: 12, as in 0.4.
"""
from _drivers_kit import ONE_OF_EACH
from harness import Cluster, need, promised, run

CONTROL = ("WITH w AS (SELECT s, SUM(x) p, SUM(CAST(s AS BIGINT)) total FROM e GROUP BY 1) SELECT total FROM w WHERE s = '12' AND p <= 3.5", [[12]])
CASES = [
    ("WITH w AS (SELECT s, SUM(x) p, SUM(CAST(s AS BIGINT)) total FROM e GROUP BY 1) SELECT total FROM w WHERE s = '12' AND p <= (SELECT MAX(p) FROM w)", [[12]]),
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
