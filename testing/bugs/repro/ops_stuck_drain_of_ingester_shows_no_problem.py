#!/usr/bin/env python3
"""The drain of the last ingester never ends, and the status has no `problem`.

Promise: OP5 (docs/guides/failures.md): `baton status` prints any problem.
Right: the ingester has a problem until it is undrained.
"""
from harness import Cluster, need, promised, run, until


def main():
    with Cluster("--servers", "1", "--ingesters", "1") as c:
        def ingester():
            return next(it for it in c.call("/v1/status")[1]["nodes"] if it["role"] == "ingester")

        c.create("t", {"n": "long"})
        c.append("t", [{"__time": "2026-01-01T00:00:00Z", "n": 1}])
        need(until(lambda: c.rows("SELECT COUNT(*) FROM t") == [[1]]), "the event was not read")
        need(not ingester()["problem"], "a healthy ingester has a problem")
        c.cli("node", "drain", ingester()["name"], "--wait", "0s")
        promised(until(lambda: "drain" in (ingester()["problem"] or ""), 10), f"the status says {ingester()}")
        c.cli("node", "undrain", ingester()["name"])
        promised(until(lambda: not ingester()["problem"]), "the problem outlasts the drain")


run(main)
