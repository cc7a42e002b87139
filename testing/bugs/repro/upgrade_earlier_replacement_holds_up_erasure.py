#!/usr/bin/env python3
"""While a replacement from before `baton upgrade finish` is open, erased rows that were streamed into its interval stay in their files.

Promise: D5, docs/guides/erasure.md, "Rewriting starts within 5 minutes." A load stays open for as long as it stages files.
Cause: `Table::is_purged_as_seal` told the cluster's format by whether the replacement knew when it began.
Right: the deletion leaves `sys.masks` while the replacement is open, which then still hides the older events and spares the newer.
"""
from _upgrade import *
from _life import between, delete

DAY_BEFORE = TODAY - DAY


def main():
    with OldCluster(V0_2, "--seal-lag", "1s", "--seal-rows", "1000", "--rollback-window", "5s", "--threads", "2", "--memory", "2GiB") as c:
        c.create("t", {"user": "long", "turn": "long"}, source={"partitions": 1})
        c.leave_unfinished()
        count = lambda: c.rows("SELECT turn, COUNT(*) FROM t WHERE turn < 2 GROUP BY 1 ORDER BY 1")
        for turn in (0, 1):
            if turn:
                code, begun = c.call("/v1/tables/t/loads", {"replace": between(DAY_BEFORE, TODAY)})
                need(code == 200, f"beginning the replacement got {code} {begun}")
            c.append("t", [{"__time": DAY_BEFORE + user, "user": user, "turn": turn} for user in range(10)])
            need(until(lambda: [turn, 10] in count()), "the events do not count")
        c.append("t", [{"__time": TODAY, "user": 10, "turn": 2}] * 1000)
        need(until(lambda: c.call("/v1/tables/t/offsets")[1]["0"]["cut"] >= 20, 90), "the events were not handed off")
        c.upgrade()
        need(delete(c, "t", where='"user" = 7')[0] == 200, "the deletion failed")
        promised(until(lambda: not status(c)["masks"], 60, 0.5), "60 s after a deletion, its rows have not been purged")
        promised(count() == [[0, 9], [1, 9]], f"after the purge, the turns have {count()} rows")
        code, finished = c.call(f"/v1/tables/t/loads/{begun['load']}/finish", {"files": 0})
        need(code == 200, f"finishing the replacement got {code} {finished}")
        promised(count() == [[1, 9]], f"after the replacement, the turns have {count()} rows")


run(main)
