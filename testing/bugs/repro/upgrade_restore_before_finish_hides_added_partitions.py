#!/usr/bin/env python3
"""After a restore of a backup from before `baton upgrade finish`, the events of partitions that were added since are missing, and nothing says so.

Promise: G7, docs/guides/catalog.md, "Streamed events are read again from the offsets in the backup, and count once", and "A table that has
gained built-in partitions since the backup gets them back within 15 s". A backup from just before an upgrade is the usual one to go back to.
Cause: `reconcile_log_once` in coordinator/src/partitions/mod.rs does not list the log while the catalog has a format before 8, though
every node runs the new release.
Right: the table gets the partition back, as in the control, or the status says that events may be missing until the upgrade is finished.
"""
from _upgrade import *
from _durable import SMALL, back_up, count, events, restore, status_of


def attempt(is_backup_older):
    with OldCluster(V0_3, *SMALL) as c:
        table = c.create("t", {"n": "long"}, source={"partitions": 1})
        c.append("t", events(0, 100))
        (c.leave_unfinished if is_backup_older else c.upgrade)()
        back_up(c)
        c.upgrade()
        table["source"]["partitions"] = 2
        update(c, table)
        c.append("t", events(100, 100), 1)
        need(until(lambda: count(c) == 200), "the events do not count")
        need(restore(c).returncode == 0, "the takeover failed")
        need(until(lambda: (count(c) or 0) >= 100 and status_of(c), 60), "the restored cluster does not answer")
        is_said = lambda: status_of(c).get("problem") or c.call("/v1/status")[1].get("problems")
        until(lambda: count(c) == 200 or is_said(), 20, 0.5)
        return count(c), is_said(), status_of(c).get("lag")


def main():
    need(attempt(False)[0] == 200, "the control lacks events")
    rows, said, lag = attempt(True)
    promised(rows == 200 or said, f"{rows} of 200 acknowledged events count after the restore, with a lag of {lag} and no problem")


run(main)
