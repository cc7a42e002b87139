"""With GROUP BY ALL, a table's column in ORDER BY that an alias hides silently becomes a further key, so groups are split.

Promise: docs/reference/sql.md: GROUP BY ALL groups by the selected values, and ORDER BY changes only the order.
Cause: `select_hidden` in crates/sql/src/rewrite/sort_keys.rs adds the column to the SELECT list before ALL is expanded.
Right: one row for each selected key, or a refusal as in 0.4.
"""
from _drivers_kit import ONE_OF_EACH
from harness import Cluster, need, promised, run

CONTROL = ('SELECT UPPER(s) AS s, COUNT(*) FROM e GROUP BY ALL ORDER BY 1', [['12', 1], ['A', 2], ['B', 1]])
CASES = [
    ('SELECT UPPER(s) AS s, COUNT(*) FROM e GROUP BY ALL ORDER BY UPPER(e.s)', [['12', 1], ['A', 2], ['B', 1]]),
    ('SELECT UPPER(e.s) AS s, COUNT(*) FROM e GROUP BY ALL ORDER BY UPPER(e.s) IS NULL, 1', [['12', 1], ['A', 2], ['B', 1]]),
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
            promised(status == 400 or got == wanted, f"{query} gave {got}, not {wanted}")


run(main)
