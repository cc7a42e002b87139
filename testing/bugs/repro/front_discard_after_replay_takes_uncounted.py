#!/usr/bin/env python3
"""A discard deletes rejected events that its dry run never counted, if a clock was ahead and the counted ones were replayed meanwhile.

Promise: docs/reference/openapi.yaml, with a dry run's `before`, the events that were rejected after that dry run are kept.
Cause: `before` is a time by the clock of whichever node committed, and `events` corrects it only while the counted events are still there.
Right: the later events are kept.
"""
from _known import *


def main():
    with Cluster("--threads", "2") as c:
        offset = c.file("offset", "+0\n")
        c.env = {**c.env, **shifted_clock(offset)}
        for node in c.role("coordinator") + c.role("ingester"):
            c.restart(node)
        need(until(lambda: c.call("/v1/status")[0] == 200), "the coordinator did not come back")
        table = c.create("t", {"cost": "long"})
        discard = lambda options: c.call(f"/v1/tables/t/rejected?{options}", method="DELETE")

        def reject(cost, events):
            c.append("t", [{"__time": now_ms(), "cost": cost}] * events)
            need(until(lambda: discard("dry_run=true")[1].get("events") == events), "the events were not rejected and kept")

        c.file("offset", "+600\n")
        reject(0.5, 5)
        counted = discard("dry_run=true")[1]
        c.file("offset", "+0\n")
        table["columns"][1]["type"] = "double"
        c.cli("table", "update", c.file("next.json", json.dumps(table)), "--yes")
        c.cli("table", "replay", "t")
        reject("much", 3)
        discard(f"before={counted['before']}&events={counted['events']}")
        counted = discard("dry_run=true")[1]
        promised(counted["events"] == 3, f"the discard deleted {3 - counted['events']} events that were rejected after its dry run")
        discard(f"before={counted['before']}&events={counted['events']}")
        promised(discard("dry_run=true")[1]["events"] == 0, "a discard kept the events that its dry run had counted")


run(main)
