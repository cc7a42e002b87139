#!/usr/bin/env python3
"""A discard that sends only its dry run's `before` deletes rejected events that the dry run never counted, if a clock was ahead.

Promise: docs/reference/openapi.yaml, with a dry run's `before`, the events that were rejected after that dry run are kept.
Cause: `before` is a time, and each commit has the time of the node that made it. `discard` in the API corrects the bound only if it is
also sent `events`, as the command and the console do.
Right: the later events are kept, or a discard with `before` alone is refused.
"""
from _known import *


def main():
    with Cluster("--threads", "2") as c:
        offset = c.file("offset", "+0\n")
        c.env = {**c.env, **shifted_clock(offset)}
        for node in c.role("coordinator") + c.role("ingester"):
            c.restart(node)
        need(until(lambda: c.call("/v1/status")[0] == 200), "the coordinator did not come back")
        c.create("t", {"cost": "long"})
        discard = lambda options: c.call(f"/v1/tables/t/rejected?{options}", method="DELETE")

        def reject(events, kept):
            c.append("t", [{"__time": now_ms(), "cost": 0.5}] * events)
            need(until(lambda: table_status(c, "t").get("replayable") == kept), "the events were not rejected and kept")

        c.file("offset", "+60\n")
        reject(1, 1)
        counted = discard("dry_run=true")[1]
        need(counted["events"] == 1, f"the dry run gave {counted}")
        c.file("offset", "+0\n")
        reject(5, 6)
        discard(f"before={counted['before']}")
        kept = discard("dry_run=true")[1]["events"]
        promised(kept >= 5, f"a dry run counted 1 event, and the discard with its `before` deleted {6 - kept}")


run(main)
