"""A WITH query that is used twice numbers, joins and limits a written list in the order of its values, and not as it is written.

ROW_NUMBER() OVER () is the way to number an array's elements, since WITH ORDINALITY is refused.
Promise: UP1, and docs/reference/sql.md: a WITH query has the same rows however often it is used. 0.4 and PostgreSQL keep the list's order.
Cause: `chooses` in crates/sql/src/optimizer/ties.rs adds sort keys above VALUES, UNNEST and GENERATE_SERIES, whose order is fixed already.
Right: the rows that a single use gives.
"""
from _drivers_kit import ONE_OF_EACH
from harness import Cluster, need, promised, run

CONTROL = ("WITH w AS (SELECT x, ROW_NUMBER() OVER () r FROM UNNEST(ARRAY['view', 'cart', 'buy']) t(x)) SELECT x FROM w ORDER BY r", [['view'], ['cart'], ['buy']])
CASES = [
    ("WITH w AS (SELECT x, ROW_NUMBER() OVER () r FROM UNNEST(ARRAY['view', 'cart', 'buy']) t(x)) SELECT a.x, b.x FROM w a JOIN w b ON a.r + 1 = b.r ORDER BY a.r", [['view', 'cart'], ['cart', 'buy']]),
    ("WITH w AS (SELECT x, ROW_NUMBER() OVER () r FROM (VALUES ('view'), ('cart'), ('buy')) t(x)) SELECT a.x, b.x FROM w a JOIN w b ON a.r + 1 = b.r ORDER BY a.r", [['view', 'cart'], ['cart', 'buy']]),
    ("WITH w AS (SELECT STRING_AGG(x, '.') p FROM UNNEST(STRING_TO_ARRAY('usr/local/bin', '/')) t(x)) SELECT p FROM w UNION SELECT p FROM w", [['usr.local.bin']]),
    ('WITH w AS (SELECT x FROM GENERATE_SERIES(10, 1, -1) t(x) LIMIT 3) SELECT MIN(x), (SELECT MAX(x) FROM w) FROM w', [[8, 10]]),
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
