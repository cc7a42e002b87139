#!/usr/bin/env python3
"""While both ingesters of a partition restart more often than --release-after, the built-in log deletes none of its events.

Promise: docs/guides/erasure.md, "The built-in log deletes them about --release-after after their handoff". docs/guides/log.md admits this.
Cause: only the ingesters' memory has the age of a handoff (ingest/src/held.rs, `cut_at`), since no wall clock may delete anything.
Right: the time that has passed before a restart counts.
"""
from _durable import *

RELEASE_AFTER = 20


def main():
    with Cluster(*SMALL, "--seal-lag", "2s", "--release-after", f"{RELEASE_AFTER}s") as cluster:
        cluster.create("t", {"email": "string"}, source={"partitions": 1}, chunk="2s")
        cluster.append("t", [{"__time": now_ms(), "email": "ann@example.com"}])
        need(until(lambda: offsets(cluster).get("cut") == 1), "the event was not handed off")
        left = lambda: int(sh(f"grep -rlF ann@example.com {cluster.role('log')[0]['dir']} | wc -l"))
        need(left(), "the value cannot be found in the log's files")
        for _ in range(8):
            if until(lambda: left() == 0, RELEASE_AFTER / 2, 1):
                return
            for ingester in cluster.role("ingester"):
                cluster.signal(ingester, signal.SIGKILL)
            for ingester in cluster.role("ingester"):
                cluster.restart(ingester)
        promised(left() == 0, f"{4 * RELEASE_AFTER} s after its handoff, with --release-after {RELEASE_AFTER}s, the log has the event")


run(main)
