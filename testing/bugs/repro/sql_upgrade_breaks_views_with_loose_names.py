#!/usr/bin/env python3
"""After an upgrade from 0.4.0, a view fails if it uses a name that a query may no longer use.

Promise: stored data opens whole in every later release.
Cause: the stricter rules of crates/sql/src/resolve/scopes.rs and ambiguous.rs applied to stored views too.
Right: each view gives the rows that it gave, before and after the finish.
"""
from _sql import control, right, shop
from _upgrade import QUICK, V0_4, OldCluster
from harness import run

JOINED = "(SELECT * FROM users u JOIN orders o ON u.id = o.user_id)"
VIEWS = [
    (f"SELECT id FROM {JOINED} sales WHERE cost = 50", [[2]]),
    (f"SELECT id FROM {JOINED} sales, (SELECT 50 AS wanted) w WHERE cost = wanted", [[2]]),
    (f"SELECT o.id FROM {JOINED} WHERE cost = 50", [[5]]),
    (f"SELECT * FROM (SELECT * FROM (SELECT 1 AS n) a, (SELECT 2 AS n) b) pair WHERE EXISTS {JOINED}", [[1, 2]]),
]


def main():
    with OldCluster(V0_4, *QUICK) as c:
        shop(c)
        for n, (text, rows) in enumerate(VIEWS):
            c.rows(f"CREATE VIEW v{n} AS {text}")
            control(c, f"SELECT * FROM v{n}", rows)
        for step in [lambda: c.upgrade(finish=False), c.finish]:
            step()
            for n, (_, rows) in enumerate(VIEWS):
                right(c, f"SELECT * FROM v{n}", rows)


run(main)
