#!/usr/bin/env python3
"""While a replacement is open, erased rows that were streamed into its interval since it began stay in their files.

Promise: D5, docs/guides/erasure.md, "Rewriting starts within 5 minutes." A load stays open for as long as it stages files.
Cause: a rewrite forgot the rows' offsets, by which the replacement must spare them. So `Table::is_frozen` kept all jobs away.
Right: the deletion leaves `sys.masks` while the replacement is open, which then still hides the older events and spares the newer.
"""
from _life import *

DAY_BEFORE = TODAY - DAY


def attempt(c, table, is_replaced):
    """Whether a deletion is purged. Each of the users 0 to 9 has one event from before the replacement, and one from after its start."""
    c.create(table, {"user": "long", "turn": "long"}, source={"partitions": 1})
    count = lambda: c.rows(f"SELECT turn, COUNT(*) FROM {table} WHERE turn < 2 GROUP BY 1 ORDER BY 1")
    for turn in (0, 1):
        if turn and is_replaced:
            code, begun = c.call(f"/v1/tables/{table}/loads", {"replace": between(DAY_BEFORE, TODAY)})
            need(code == 200, f"beginning the replacement got {code} {begun}")
        c.append(table, [{"__time": DAY_BEFORE + user, "user": user, "turn": turn} for user in range(10)])
        need(until(lambda: [turn, 10] in count()), "the events do not count")
    c.append(table, [{"__time": TODAY, "user": 10, "turn": 2}] * 1000)
    need(until(lambda: c.call(f"/v1/tables/{table}/offsets")[1]["0"]["cut"] >= 20, 90), "the events were not handed off")
    for user in (7, 8):
        need(delete(c, table, where=f'"user" = {user}')[0] == 200, "the deletion failed")
        if not until(lambda: not status(c, table)["masks"], 60, 0.5):
            return False
    promised(count() == [[0, 8], [1, 8]], f"after the purge, the turns have {count()} rows")
    if is_replaced:
        code, finished = c.call(f"/v1/tables/{table}/loads/{begun['load']}/finish", {"files": 0})
        need(code == 200, f"finishing the replacement got {code} {finished}")
        promised(count() == [[1, 8]], f"after the replacement, the turns have {count()} rows")
        need(settled(c, table, 60), "the replacement was not purged")
        promised(count() == [[1, 8]], f"after the replacement's purge, the turns have {count()} rows")
    return True


def main():
    # The events of a third turn fill a seal that has the first two, through which the replacement's fence then cuts.
    with Cluster("--seal-lag", "1s", "--seal-rows", "1000", "--rollback-window", "5s", "--threads", "2", "--memory", "2GiB") as c:
        need(attempt(c, "control", False), "the control was not purged")
        promised(attempt(c, "t", True), "60 s after a deletion, its rows have not been purged, since a replacement is open")


run(main)
