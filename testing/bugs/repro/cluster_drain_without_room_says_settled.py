#!/usr/bin/env python3
"""A drain whose only spare server is full never ends, while the cluster calls itself settled.

Promise: docs/guides/operating.md, `baton node drain` "returns when the node holds nothing". Without any spare server, the same drain ends
with fewer copies. The full server's `problem` says that it is full, but nothing says that the drain waits for it.
Cause: coordinator/src/placement/moves.rs waits for a server with room (`Step::AwaitServers`), and such a move does not count as due.
Right: the drain ends, or the status says that it cannot.
"""
from _cluster import *


def main():
    with Cluster(*SMALL, "--servers", "3", "--repair-grace", "2s", "--compaction", "false") as c:
        _, leaving, full = c.role("server")
        full["argv"] += ["--disk-capacity", "4KiB"]
        c.restart(full)
        need(until(lambda: metric(full, "baton_node_info") and node_status(c, full)["state"] == "up"), "the server did not return")
        c.create("t", {"v": "long"}, replicas=2)
        load_segments(c, "t", [now_ms() - n * DAY for n in range(10)], rows=1000)
        need(until(lambda: node_status(c, leaving)["segments"] > node_status(c, full)["segments"], 10), "the server did not get the segments")
        is_drained = c.cli("node", "drain", leaving["name"], "--wait", "15s", check=False).returncode == 0
        now, node = status(c), node_status(c, leaving)
        promised(is_drained or node["problem"] or now["problems"] or not now["settled"],
                 f"after 15 s the draining server holds {node['segments']} of 10 segments and has no problem, and the cluster is settled")


run(main)
