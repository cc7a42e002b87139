#!/usr/bin/env python3
"""A log that is restarted without --deep-storage refuses its own cluster while no coordinator runs, if it once ran so before a restore.

Promise: docs/guides/operating.md, of --deep-storage, "The log node does not need it"; appends go on without a coordinator.
Cause: `serve` in cli/src/node/lone_log.rs prefers `served-cluster` to the folder's identity, although a run with deep storage renews only
the latter. So it goes by the token from before the takeover until a coordinator answers.
Right: it answers a broker, as in the control, whose log has not run without deep storage before. The broker sends the repeat of an append,
which only the log can answer. New events need a coordinator after a restart of the log (journal/bugs/durable_quiet_partition_loses_unread_appends.md).
"""
from _durable import *


def attempt(has_run_alone):
    with Cluster(*SMALL) as c:
        c.create("t", {"n": "long"}, source={"partitions": 1})
        (log,) = c.role("log")
        at = log["argv"].index("--deep-storage")
        with_storage, alone = log["argv"], log["argv"][:at] + log["argv"][at + 2:]
        appends = lambda: until(lambda: try_append(c, events(0, 10)), 30)
        for argv in (alone if has_run_alone else with_storage, with_storage):
            log["argv"] = argv
            c.restart(log)
            back_up(c)
            need(restore(c).returncode == 0 and appends(), "the restore failed")
            sh(f"rm -r {c.dir}/backup")
        for node in c.role("coordinator"):
            c.signal(node, signal.SIGKILL)
        named = lambda: c.call("/v1/tables/t/events?partition=0&producer=p&sequence=1", json.dumps(events(0, 1)[0]).encode())
        first = need(until(lambda: (reply := named())[0] == 200 and reply), "appends need a coordinator")
        log["argv"] = alone
        c.restart(log)
        return until(lambda: named() == first, 15)


def main():
    need(attempt(False), "the control's log answers no append")
    promised(attempt(True), "for 15 s after its restart, the log has answered no append")


run(main)
