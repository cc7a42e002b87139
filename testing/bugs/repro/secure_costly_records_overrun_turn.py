#!/usr/bin/env python3
"""Costly records that follow cheap ones overrun their table's turn by a minute, and no other table is ingested meanwhile.

Promise: README 3, events are visible within 15 s; docs/guides/ingesting.md, a table with costly expressions "takes turns".

Cause: a turn ended only between steps, and after cheap records a step has 128, each of which may be costly in every column.

Right: the other table stays fresh, and the costly table gets each of its rows once.
"""
from harness import *

COLUMNS, CHEAP = 200, 2000


def main():
    with Cluster("--memory", "1GiB", "--threads", "2", "--ingesters", "1") as cluster:
        cluster.create("others", {})
        costly = {f"n{i}": {"type": "long", "as": f"LENGTH(UPPER(REPEAT(s, k + {i})))"} for i in range(COLUMNS)}
        cluster.create("mine", {"s": "string", "k": "long", **costly})
        event = lambda k: {"__time": now_ms(), "s": "αβγδεζηθικ" if k else "", "k": k}
        cluster.append("mine", [event(0 if i < CHEAP else 40_000) for i in range(100_000)])
        for sent in range(1, 9):
            time.sleep(1)
            cluster.append("others", [{"__time": now_ms()}])
            is_fresh = until(lambda: cluster.rows("SELECT COUNT(*) FROM others") == [[sent]], 20)
            if not promised(is_fresh, "an event of another table was not visible after 20 s"):
                return
        cluster.cli("table", "drop", "mine", "--yes")

        # A step that is given up is done again, and must leave nothing behind.
        cluster.create("mixed", {"s": "string", "k": "long", **dict(list(costly.items())[:4])})
        cluster.append("mixed", [event(40_000 if 500 <= i < 700 else 0) for i in range(1000)])
        counts = lambda: cluster.rows("SELECT COUNT(*), COUNT(n3), SUM(n3) FROM mixed")[0]
        until(lambda: counts()[0] >= 1000, 180)
        promised(counts() == [1000, 1000, 200 * 10 * 40_003], f"the costly table has the counts and the sum {counts()}")


run(main)
