"""ORDER BY of a grouped expression is refused if it names its table, and an alias has the name of its column.

Promise: UP1: a query that 0.4 answered rightly goes on working. PostgreSQL takes these too.
Cause: `select_hidden` in crates/sql/src/rewrite/sort_keys.rs selects the bare column, which is not grouped, and not the whole key.
Right: the answers of 0.4.
"""
from _drivers_kit import ONE_OF_EACH
from harness import Cluster, need, promised, run

CONTROL = ('SELECT UPPER(s) AS other, COUNT(*) FROM e GROUP BY 1 ORDER BY UPPER(e.s)', [['12', 1], ['A', 2], ['B', 1]])
CASES = [
    ('SELECT UPPER(s) AS s, COUNT(*) FROM e GROUP BY 1 ORDER BY UPPER(e.s)', [['12', 1], ['A', 2], ['B', 1]]),
    ('SELECT UPPER(e.s) AS s, COUNT(*) FROM e GROUP BY UPPER(e.s) ORDER BY UPPER(e.s) IS NULL, 1', [['12', 1], ['A', 2], ['B', 1]]),
    ("SELECT CAST(DATE_TRUNC('month', e.__time) AS DATE) AS __time, COUNT(*) FROM e GROUP BY DATE_TRUNC('month', e.__time) ORDER BY DATE_TRUNC('month', e.__time)", [['2026-03-01', 4]]),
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
