#!/usr/bin/env python3
"""A log that has only run without --deep-storage joins another cluster's, if it is given that by mistake, and then refuses its own for good.

Promise: docs/guides/catalog.md, a node refuses the deep storage of another cluster than its folder's, and an acknowledged append counts.
Cause: `try_to_join` in cli/src/node/admission.rs compares deep storage only with the folder's identity, which such a log lacks, and not with
its note `served-cluster`. It then records the other cluster and deletes the note, so that every correct start is told to empty --dir.
Right: the mistake is refused and changes nothing, as in the control, whose log has run with its own deep storage.
"""
from _durable import *


def attempt(foreign, has_only_run_alone):
    with Cluster(*SMALL) as c:
        (log,) = c.role("log")
        at = log["argv"].index("--deep-storage")
        alone = log["argv"] = log["argv"][:at] + log["argv"][at + 2:]
        c.restart(log, wipe=has_only_run_alone)
        c.create("t", {"n": "long"}, source={"partitions": 1})
        for ingester in c.role("ingester"):
            c.signal(ingester, signal.SIGKILL)
        need(until(lambda: try_append(c, events(0, 10))), "the log takes no appends")
        log["argv"] = [*alone, "--deep-storage", foreign]
        c.restart(log)
        need(until(lambda: not c.alive(log) or call(log["url"] + "/ready")[0] == 200), "the log neither starts nor stops")
        until(lambda: not c.alive(log), 2)
        log["argv"] = alone
        for node in [log, *c.role("ingester")]:
            c.restart(node)
        until(lambda: count(c) == 10 or not c.alive(log), 60)
        return count(c), sh(f"grep -a '^error' {c.log.name} | tail -1", check=False)


def main():
    with Cluster(*SMALL, port=9888) as other:
        stop_all(other)
        foreign = f"{other.dir}/c/deep"
        need(attempt(foreign, False)[0] == 10, "the control lacks events")
        rows, said = attempt(foreign, True)
        promised(rows == 10, f"after a mistaken flag was taken out again, {rows} of 10 acknowledged events count: {said}")


run(main)
