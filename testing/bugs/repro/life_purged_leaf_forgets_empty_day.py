#!/usr/bin/env python3
"""Late rows are rolled up without a declared summary, in an empty day that a leaf's 16 spans hid until a purge left it fewer.

Promise: docs/guides/roll-up.md, "the summaries that the table file declares outlive the raw rows".
Cause: only its having 16 spans tells that a leaf may hide empty days (`may_hide_empty_days` in catalog/src/forget.rs). A purge took the
new leaf's spans from the old one's.
Right: the day gets the table's present list, or its raw rows stay.
"""
from _life import *

OLD = [{"by": ["k"], "aggregates": ["COUNT(*)"]}]
NEW = OLD + [{"by": ["u"], "aggregates": ["SUM(v)"]}]
day = lambda n: TODAY + (n - 300) * DAY
rows = lambda n: [{"__time": day(n) + i * (DAY - 1) // 9, "k": "a", "u": i, "v": 1} for i in range(10)]


def main():
    with Cluster(*QUICK) as c:
        table = c.create("t", {"k": "string", "u": "long", "v": "long"}, keep={"raw": "30d"}, summaries=OLD, source={"partitions": 1})
        # A load would be cut into months, and a month has too few days.
        c.append("t", [row for n in range(51) for row in rows(n)])
        rolled_up(c)

        def empty(*gaps):
            for first, end in gaps:
                code, reply = delete(c, interval=between(day(first), day(end)))
                need(code == 200, f"a deletion got {code} {reply}")
            need(settled(c, seconds=60), "the deletions were not purged")

        # The first gap is the narrowest of 17, and is closed in the leaf's spans.
        empty((1, 2), *[(3 * n, 3 * n + 2) for n in range(1, 17)])
        empty((30, 51))
        update(c, table, summaries=NEW)
        c.load("t", rows(1))
        until(lambda: origins(c) == {"rollup"}, 15)
        code, reply = c.sql(f"SELECT SUM(v) FROM t WHERE __time >= '{iso(day(1))}' AND __time < '{iso(day(2))}'", cache=False)
        promised(code == 200 and reply["rows"] == [[10]], f"a day that was loaded after SUM(v) was declared has lost it: {reply}")
        promised(c.rows("SELECT COUNT(*) FROM t") == [[10 * 12]], "the rewritten leaves have lost rows")


run(main)
