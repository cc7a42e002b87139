#!/usr/bin/env python3
"""Rows that are loaded into a day without any rows lose a declared summary, if an earlier release made a leaf across that day.

Promise: docs/guides/roll-up.md, "the summaries that the table file declares outlive the raw rows".
Cause: every day from a leaf's first to its last keeps the leaf's list (catalog/src/forget.rs, `rolled_up_days`), and releases before
0.3.1 made leaves across empty days.
Right: the day gets the table's present list, or its raw rows stay.
"""
from _upgrade import *

SUMMARIES = [{"by": ["k"], "aggregates": ["COUNT(*)"]}]
rows = lambda start, count: [{"__time": start + i, "k": "a", "u": i % 10, "v": 1} for i in range(count)]


def main():
    with OldCluster(V0_2, *QUICK) as c:
        table = c.create("t", {"k": "string", "u": "long", "v": "long"}, keep={"raw": "30d"}, summaries=SUMMARIES)
        # Today's events, one with a time in seconds, and one that is five weeks late.
        c.append("t", rows(now_ms(), 1000) + rows(now_ms() // 1000, 1) + rows(TODAY - 35 * DAY, 1))
        need(until(lambda: "rollup" in origins(c)), "nothing was rolled up")
        c.upgrade()
        update(c, table, summaries=SUMMARIES + [{"by": ["u"], "aggregates": ["SUM(v)"]}])
        day, raw = TODAY - 300 * DAY, status(c)["rows"]
        c.load("t", rows(day, 100))
        until(lambda: status(c)["rows"] <= raw, 15)
        code, reply = c.sql(f"SELECT SUM(v) FROM t WHERE __time >= '{iso(day)}' AND __time < '{iso(day + DAY)}'", cache=False)
        promised(code == 200 and reply["rows"] == [[100]], f"a day that was first loaded after SUM(v) was declared has lost it: {str(reply)[:250]}")


run(main)
