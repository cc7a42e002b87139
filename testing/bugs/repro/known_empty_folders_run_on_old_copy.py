#!/usr/bin/env python3
"""If deep storage goes back with its catalog, nodes with empty folders run on it, until a node that knows better is started.

Promise: docs/guides/catalog.md: no node starts on a catalog that lacks a confirmed change, until a takeover accepts the loss.
Cause: all that tells of the later changes is in the folders of nodes that are down.
Right: the nodes refuse to start, or answer with the rows that were confirmed.
"""
from _durable import *


def main():
    with Cluster(*HASTY, *SMALL) as c:
        deep = f"{c.dir}/c/deep"
        c.create("t", {"n": "long"})
        c.load("t", [{"__time": now_ms(), "n": 1}])
        stop_all(c)
        sh(f"cp -a {deep} {deep}.old")
        start_all(c)
        need(until(lambda: count(c) == 1), "the cluster did not come back")
        c.load("t", [{"__time": now_ms(), "n": 2}])
        stop_all(c)
        sh(f"rm -rf {deep} && mv {deep}.old {deep}")
        for node in c.nodes:
            c.restart(node, wipe=True)
        promised(not until(lambda: count(c) == 1, 25), "the cluster answers without a load that it had confirmed")


run(main)
