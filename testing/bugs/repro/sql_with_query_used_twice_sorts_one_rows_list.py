"""`ROW_NUMBER() OVER ()` numbers the elements of one row's list by the alphabet, and not by their places, if its `WITH` query is used twice.

So the steps of one session's path, `home`, `search`, `cart`, become `cart`, `home`, `search`. `WITH ORDINALITY` is refused, so this is the way to write it.
Promise: SQ1 (docs/reference/sql.md): a `WITH` query is one relation, however often it is used. 0.4.0 is right.
Cause: `takes_keys` in crates/sql/src/optimizer/ties.rs takes an `Unnest` for ordered only if the window has partitions, so it sorts by all columns.
Right: each list keeps its order, as it does with one use, or the query is refused.
"""
from _drivers_kit import ONE_OF_EACH
from _sql import control, right_or_refused
from harness import Cluster, run

PATH = ["home", "search", "cart"]
STEPS = "SELECT a.page, b.page FROM w a JOIN w b ON b.place = a.place + 1"


def main():
    with Cluster(*ONE_OF_EACH) as c:
        c.create("t", {"id": "long", "name": "string", "pages": "string[]"})
        c.load("t", [{"__time": "2026-01-01", "id": n, "name": name, "pages": PATH} for n, name in enumerate(PATH)])
        for row in ["SELECT pages FROM t WHERE id = 1", "SELECT ARRAY_AGG(name ORDER BY id) AS pages FROM t"]:
            numbered = f"WITH w AS (SELECT page, ROW_NUMBER() OVER () AS place FROM ({row}) r, UNNEST(pages) u(page))"
            control(c, f"{numbered} SELECT place, page FROM w", [list(it) for it in enumerate(PATH, 1)])
            right_or_refused(c, f"{numbered} {STEPS}", [PATH[:2], PATH[1:]])


run(main)
