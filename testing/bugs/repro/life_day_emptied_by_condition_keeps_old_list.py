#!/usr/bin/env python3
"""Rows that are loaded into an empty day are rolled up without a declared summary, if a deletion with a condition has emptied that day.

The raw rows go at once, so the aggregate is lost for good. If the day was emptied without a condition, the summary is kept.

Promise: docs/guides/roll-up.md, "A leaf does reach across a day that was emptied later. If rows come into such a day, and the leaf lacks a
summary that the table file declares, the leaf is split, and the day gets the table's present list."
Cause: `job` (coordinator/src/upkeep/roll_up.rs) takes a purged leaf's spans from the old spans and the masks of time, and not from the cells
that are left. So `days_left_raw` (catalog/src/forget.rs) takes the emptied day to have rows.
Right: the day gets the table's present list, or its raw rows stay.
"""
from _life import *

OLD = [{"by": ["k"], "aggregates": ["COUNT(*)"]}]
NEW = OLD + [{"by": ["k"], "aggregates": ["SUM(v)"]}]
MIDDLE = millis(iso(TODAY - 300 * DAY)[:8] + "02T00:00:00")
rows = lambda day, k: [{"__time": day + hour * HOUR, "k": k, "v": 1} for hour in range(24)]


def sum_after_refill(c, name, **deletion):
    table = c.create(name, {"k": "string", "v": "long"}, keep={"raw": "30d"}, summaries=OLD)
    c.load(name, rows(MIDDLE - DAY, "good") + rows(MIDDLE, "bad") + rows(MIDDLE + DAY, "good"))
    rolled_up(c, name)
    need(delete(c, name, interval=between(MIDDLE, MIDDLE + DAY), **deletion)[0] == 200 and settled(c, name, 60), "no purge")
    day = f"FROM {name} WHERE __time >= '{iso(MIDDLE)}' AND __time < '{iso(MIDDLE + DAY)}'"
    need(c.rows(f"SELECT COUNT(*) {day}") == [[0]], "the day has rows")
    update(c, table, summaries=NEW)
    c.load(name, rows(MIDDLE, "good"))
    until(lambda: origins(c, name) == {"rollup"}, 20)
    code, reply = c.sql(f"SELECT SUM(v) {day}", cache=False)
    return reply["rows"] if code == 200 else reply["message"][:170]


def main():
    with Cluster(*QUICK) as c:
        need(sum_after_refill(c, "control") == [[24]], "the control lacks the new summary")
        answer = sum_after_refill(c, "t", where="k = 'bad'")
        promised(answer == [[24]], f"an empty day that was loaded after SUM(v) was declared has lost it: {answer}")


run(main)
