#!/usr/bin/env python3
"""The restore's last step, to repeat replacements once the lag is 0, silently removes all events that had come after them.

Promise: BK3, LD6 and KY5 (docs/guides/catalog.md): after a restore, streamed events are read again and count once, and a
replacement keeps the events that were saved after it began. In a table with a key, every change since the replacement is undone.
Cause: a replacement's fence is always the present `saved` (`begin_load` in crates/catalog/src/history.rs), and step 6 has the
operator repeat it only when all later events are saved. The guide does not say what that costs, and a load cannot be given its fence.
Right: steps after which those events count. The script follows step 6 for as long as the guide has its words, and must then follow the new ones.
"""
from pathlib import Path

from _durable import back_up, restore
from harness import Cluster, need, now_ms, promised, run, until

STEP = "**Wait until each table's `lag` is 0,** and then repeat deletions and replacements."
TIME = now_ms()


def budget(campaign, version, amount):
    return {"__time": TIME, "id": campaign, "version": version, "budget": amount}


def budgets(c):
    query = "SELECT id, budget FROM t ORDER BY id"
    need(until(lambda: c.sql(query, max_lag_ms=0)[0] == 200, 60), "the table did not catch up")
    return c.rows(query)


def after_restore(changes_follow):
    with Cluster("--threads", "2", "--memory", "2GiB", "--release-after", "24h") as c:
        c.create("t", {"id": "long", "version": "long", "budget": "long"}, key=["id"], version="version", source={"partitions": 1})
        back_up(c)
        c.append("t", [budget(9, 1, 50)])
        budgets(c)
        snapshot = [budget(1, 2, 100)]
        c.load("t", snapshot, "--replace", "all")
        if changes_follow:
            c.append("t", [budget(1, 3, 200), budget(2, 4, 300)])
        before = budgets(c)
        need(restore(c).returncode == 0, "the takeover failed")
        budgets(c)
        c.load("t", snapshot, "--replace", "all")
        return before, budgets(c)


def main():
    need(STEP in Path("docs/guides/catalog.md").read_text(), "the guide has other steps, which this script must follow")
    before, after = after_restore(False)
    need(before == after, f"the control, without later changes, went from {before} to {after}")
    before, after = after_restore(True)
    promised(before == after, f"the table had {before}, and has {after} after the guide's steps, although the log kept every event")


run(main)
