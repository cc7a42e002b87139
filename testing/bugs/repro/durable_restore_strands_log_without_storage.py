#!/usr/bin/env python3
"""After a restore, a log node that once had --deep-storage and now runs without it refuses its own cluster for good.

Promise: docs/guides/operating.md, of --deep-storage, "The log node does not need it", and catalog.md, "Start the nodes. Their disks can
stay as they are."
Cause: `try_to_join` in cli/src/node/admission.rs gives `LogAlone(remembered)`, with the token from before the takeover. Only a log whose
folder has no identity asks its coordinators (`lone_log::serve`), so this one stays up and refuses every connection.
Right: it follows its coordinators to the new token, as a log does that never had --deep-storage.
"""
from _durable import *


def attempt(had_storage):
    with Cluster(*SMALL) as c:
        (log,) = c.role("log")
        at = log["argv"].index("--deep-storage")
        del log["argv"][at:at + 2]
        c.restart(log, wipe=not had_storage)
        need(until(lambda: call(log["url"] + "/ready")[0] == 200), "the log did not start")
        c.create("t", {"n": "long"}, source={"partitions": 1})
        back_up(c)
        need(until(lambda: try_append(c, events(0, 100))) and until(lambda: count(c) == 100), "the events do not count")
        need(restore(c).returncode == 0, "the takeover failed")
        return until(lambda: count(c) == 100, 30), partition(c).get("reason")


def main():
    need(attempt(False)[0], "the control's events were not read again")
    is_read, reason = attempt(True)
    promised(is_read, f"30 s after the restore nothing is read: {reason}")


run(main)
