#!/usr/bin/env python3
"""With etcd, a cluster that was upgraded and rolled back cannot be upgraded again: the new nodes take its deep storage for an old copy.

Promise: docs/guides/upgrading.md, "To go back, repeat step 2 with the old binary", and "Restart each node with the new binary, in any order".
Cause (inferred from docs/guides/catalog.md): new coordinators record their last pulse in etcd. Old ones leave that record as it is,
and remove the pulse's note from deep storage. It came with the fix of durable_copy_of_deep_storage_joins_live_etcd.
Right: the second upgrade goes like the first.
"""
from _upgrade import *
from _durable import SMALL, count, events, serve


def main():
    cluster = OldCluster(V0_3_1, *SMALL)
    cluster.argv += ["--etcd", serve(cluster, "etcd")["etcd"]]
    with cluster:
        cluster.create("t", {"n": "long"})
        cluster.load("t", events(0, 100))
        for binary in BINARY, released(V0_3_1):
            cluster.switch(binary)
            time.sleep(10)  # Several pulses.
        for node in cluster.role("broker") + cluster.role("coordinator"):
            cluster.restart(node)
            is_ready = until(lambda: call(node["url"] + "/ready")[0] == 200 or not cluster.alive(node), 90) and cluster.alive(node)
            if not promised(is_ready, f"{node['name']} does not start with the new binary: {open(cluster.log.name).read()[-300:]}"):
                return
        promised(until(lambda: count(cluster) == 100, 60), "the rows do not count after the second upgrade")


run(main)
