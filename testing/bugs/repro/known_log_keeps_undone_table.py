#!/usr/bin/env python3
"""The events of a table that a restore has undone stay in the built-in log for good.

Promise: docs/guides/erasure.md, "The built-in log deletes them about --release-after after their handoff". docs/guides/catalog.md admits this.
Cause: only a table's ingesters or its drop release its events, and the restored catalog knows nothing of the table. The log cannot
delete them by itself, since a later backup may yet be restored.
Right: the events leave the disk, or a command removes them without the other tables' events.
"""
from _durable import *


def main():
    with Cluster(*SMALL, *HASTY) as cluster:
        time.sleep(1.5)
        back_up(cluster)
        cluster.create("t", {"email": "string"}, source={"partitions": 1}, chunk="2s")
        cluster.append("t", [{"__time": now_ms(), "email": "ann@example.com"}])
        need(restore(cluster).returncode == 0, "the takeover failed")
        need(until(lambda: cluster.call("/v1/status")[0] == 200), "the cluster did not start")
        left = lambda: int(sh(f"grep -rlF ann@example.com {cluster.role('log')[0]['dir']} | wc -l"))
        need(left(), "the value cannot be found in the log's files")
        promised(until(lambda: left() == 0, 50, 1), "50 s after a restore undid their table, with --release-after 2s, the log has its events")


run(main)
