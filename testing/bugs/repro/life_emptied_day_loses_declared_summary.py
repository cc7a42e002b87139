#!/usr/bin/env python3
"""Rows that are loaded into a rolled-up day which has just been deleted, or was emptied by a condition, lose a declared summary for good.

Promise: docs/guides/roll-up.md, "A leaf does reach across a day that was emptied later ... If rows come into such a day, and the leaf
lacks a summary that the table file declares, the leaf is split, and the day gets the table's present list"; R4.
Cause: catalog/src/forget.rs, `days_left_raw`, goes by the leaves' spans alone. Those have the deleted day until the leaf's purge has
committed, and coordinator/src/upkeep/roll_up.rs, `due`, starts the roll-up of the new rows beside that purge, by the old list. After a
deletion by a condition, `job` gives the purged leaf the old spans, so the day never counts as empty.
Right: the day gets the present list, as in the control, which waits for the purge before it loads.
"""
from _life import *

FIRST = millis(iso(TODAY - 90 * DAY)[:8] + "10T00:00:00")
EMPTIED = between(FIRST + DAY, FIRST + 2 * DAY)
BY_U, BY_C = {"by": ["k", "u"], "aggregates": ["SUM(v)"]}, {"by": ["k", "c"], "aggregates": ["SUM(v)"]}
rows = lambda day, count: [{"__time": FIRST + day * DAY + i * DAY // count, "k": f"day{day}", "u": i, "c": i % 3, "v": 1} for i in range(count)]


def set_jobs(c, slots):
    """Holds jobs up, as a backlog of them does, so that the result does not depend on how fast the load is."""
    node = c.role("coordinator")[0]
    node["argv"] = [*node.setdefault("first_argv", node["argv"]), "--job-slots", str(slots)]
    c.restart(node)
    need(until(lambda: c.call("/v1/status")[0] == 200), "no leader")


def reload(c, name, waits, **deletion):
    """Empties the second of three rolled-up days and loads it again. Gives the answer of a summary that was declared before that."""
    table = c.create(name, {"k": "string", "u": "long", "c": "long", "v": "long"}, tuning="off", summaries=[BY_U], keep={"raw": "2d", "sample": 0})
    c.load(name, rows(0, 100_000) + rows(1, 100) + rows(2, 100_000))
    rolled_up(c, name)
    update(c, table, summaries=[BY_U, BY_C])
    waits or set_jobs(c, 0)
    need(delete(c, name, **deletion)[0] == 200, "no deletion")
    need(not waits or settled(c, name), "no purge")
    c.load(name, rows(1, 300))
    waits or set_jobs(c, 8)
    rolled_up(c, name)
    return c.sql(f"SELECT c, SUM(v) FROM {name} WHERE __time >= '{iso(FIRST + DAY)}' AND __time < '{iso(FIRST + 2 * DAY)}' GROUP BY 1 ORDER BY 1")


def main():
    with Cluster(*QUICK) as c:
        is_right = lambda code, reply: code == 200 and reply["rows"] == [[0, 100], [1, 100], [2, 100]]
        need(is_right(*(got := reload(c, "control", True, interval=EMPTIED))), f"the control got {got}")
        got = reload(c, "at_once", False, interval=EMPTIED)
        promised(is_right(*got), f"a day that was deleted and then loaded before its purge has lost a declared summary: {str(got)[:200]}")
        got = reload(c, "by_condition", True, where="k = 'day1'")
        promised(is_right(*got), f"a day that a condition had emptied, and that was loaded after the purge, has lost a declared summary: {str(got)[:200]}")


run(main)
