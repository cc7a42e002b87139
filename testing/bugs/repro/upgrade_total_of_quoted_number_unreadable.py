#!/usr/bin/env python3
"""After an upgrade, a summary's `MAX(CASE WHEN n > 5 THEN n ELSE '0' END)` no longer answers its own text: rolled-up days get `rows_gone`.

Promise: docs/guides/roll-up.md, "A summary keeps the meaning that its SQL had in the release that compiled it".
Cause: the argument is now a long, and `Translation` in sql/src/earlier.rs cannot exchange an aggregate for one of another type.
Right: the value from before the upgrade.
"""
from _upgrade import *

RIGHT = [[7]], [["7"]]
TOTALS = {"control": "MAX(CASE WHEN n > 5 THEN n ELSE 0 END)", "t": "MAX(CASE WHEN n > 5 THEN n ELSE '0' END)"}


def main():
    with OldCluster(V0_3, *QUICK) as c:
        answer = lambda name, total: (it := c.sql(f"SELECT {total} FROM {name}")[1]).get("rows", it.get("code"))
        for name, total in TOTALS.items():
            c.create(name, {"n": "long"}, keep={"raw": "30d"}, summaries=[{"aggregates": [total]}])
            c.load(name, [{"__time": TODAY - 99 * DAY, "n": n} for n in (3, 7)])
        need(until(lambda: all(c.sql(f"SELECT n FROM {name}")[1].get("code") == "rows_gone" for name in TOTALS), 60), "the days were not rolled up")
        need(all(answer(*it) in RIGHT for it in TOTALS.items()), "the earlier release is wrong")
        c.upgrade()
        for name, total in TOTALS.items():
            (need if name == "control" else promised)(answer(name, total) in RIGHT, f"{total} gave {answer(name, total)}")


run(main)
