#!/usr/bin/env python3
"""After a restore of a backup from before `baton upgrade finish`, the repeat of an append that was made after the finish counts twice.

Promise: E4, docs/guides/log.md, "If the partition has seen that pair, it appends nothing and returns the same offsets, even after a
restart", and catalog.md, after a restore events "count once". A producer that lost a reply when the nodes were stopped does repeat.
Cause: `append` in api/src/http/events.rs names the user only while the catalog has format 8. The restored catalog has the earlier
format, while the log keeps its disk, on which the receipt is under the user's name. `plan` in log/src/builtin/node.rs looks only
for the receipt without a user.
Right: the repeat gets its first offsets, or is refused until the upgrade has been finished again.
"""
from _upgrade import *
from _durable import SMALL, back_up, count, events, restore


def attempt(is_backup_older):
    with OldCluster(V0_2, *SMALL) as c:
        c.create("t", {"n": "long"}, source={"partitions": 1})
        (c.leave_unfinished if is_backup_older else c.upgrade)()
        back_up(c)
        c.upgrade()
        body = "".join(json.dumps(row) + "\n" for row in events(0, 100)).encode()
        send = lambda: c.call("/v1/tables/t/events?partition=0&producer=p&sequence=1", body)
        need(until(lambda: send()[0] == 200), "the append failed")
        need(restore(c).returncode == 0, "the takeover failed")
        need(until(lambda: count(c) == 100, 60), "the events were not read again")
        until(lambda: send()[0] == 200, 10)
        until(lambda: count(c) != 100, 5)
        return count(c)


def main():
    need(attempt(False) == 100, "the control counts twice")
    rows = attempt(True)
    promised(rows == 100, f"100 events with one producer and sequence count as {rows}")


run(main)
