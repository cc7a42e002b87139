#!/usr/bin/env python3
"""A replay silently doubles a day that was replaced, or brings back a person who was erased, before the upgrade to 0.3.1 was finished.

Promise: docs/guides/changing-tables.md, "it does not bring back an erased person, or double a day that you have replaced from files".
Cause: such a removal is known only while its tombstone or the table's recent changes show it (catalog/src/removal.rs).
Right: the replay is refused unless it is confirmed.
"""
from _upgrade import *
from _life import between


def main():
    with OldCluster(V0_3, *QUICK, "--rollback-window", "1s") as c:
        day = TODAY - 2 * DAY
        rows = [{"__time": day, "cost": 2.5}]
        for name in "control", "t":
            table = c.create(name, {"cost": "long"})
            c.append(name, [*rows, {"__time": day - DAY, "cost": 1}])
            need(until(lambda: status(c, name).get("replayable")), "the event was not rejected and kept")
            table["columns"][1]["type"] = "double"
            update(c, table)
        c.load("t", rows, "--replace", between(day, day + DAY))
        need(until(lambda: not status(c)["masks"], 150), f"the tombstone stayed: {status(c)}")
        c.upgrade()
        c.cli("table", "replay", "control")
        need(c.rows("SELECT COUNT(*) FROM control") == [[2]], "a plain replay does not work")
        c.cli("table", "replay", "t", check=False)
        promised(c.rows("SELECT COUNT(*) FROM t") == [[2]], "the replaced day counts twice")
        c.cli("table", "replay", "t", "--yes")
        promised(c.rows("SELECT COUNT(*) FROM t") == [[3]], "a confirmed replay stored nothing")


run(main)
