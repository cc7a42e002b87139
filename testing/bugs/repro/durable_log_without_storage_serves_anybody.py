#!/usr/bin/env python3
"""A log node that was never given --deep-storage serves any cluster, so two clusters read and release each other's events.

Promise: docs/guides/catalog.md, "Nodes of different clusters refuse each other's connections, so a wrong --coordinators or
--log does no harm".
Cause: such a node has no identity to compare in the greeting (cli/src/node/admission.rs).
Right: it learns its cluster from its coordinators, serves that one also after a restore, and refuses all others.
"""
from _durable import *
import socket


def main():
    with Cluster(*SMALL) as cluster:
        log = cluster.role("log")[0]
        listen = next(word for at, word in enumerate(log["argv"]) if log["argv"][at - 1] == "--listen")
        at = log["argv"].index("--deep-storage")
        del log["argv"][at:at + 2]
        cluster.restart(log, wipe=True)
        cluster.create("t", {"n": "long"}, source={"partitions": 1})
        need(until(lambda: try_append(cluster, events(0, 10))), "the log takes no appends")
        need(until(lambda: count(cluster) == 10), "the events did not appear")

        def is_member():
            """Whether the log's greeting says that it compares its peer's cluster with its own."""
            host, port = listen.rsplit(":", 1)
            with socket.create_connection((host, int(port)), timeout=10) as connection:
                return connection.makefile("rb").read(8)[7] == 1

        promised(is_member(), "the log greets as a member of no cluster, so it serves any")
        back_up(cluster)
        need(restore(cluster).returncode == 0, "the takeover failed")
        promised(until(lambda: try_append(cluster, events(10, 10)), 30) and until(lambda: count(cluster) == 20),
                 "the log does not serve its cluster after a restore")


run(main)
