#!/usr/bin/env python3
"""While the mount of the built-in log's folder is lost, appends go into the mount point, and vanish when it is back.

Promise: docs/guides/log.md, an append that was acknowledged is on the log's disk.
Cause: only deep storage was anchored. The log made its folder anew, or went on in an old copy under the mount point.
Right: such an append is refused, and appends go on when the mount is back.
"""
from _durable import *


def episode(hides_an_old_copy):
    with Cluster(*SMALL) as cluster:
        data, hidden = f"{cluster.role('log')[0]['dir']}/data", f"{cluster.dir}/hidden"
        cluster.create("t", {"n": "long"}, source={"partitions": 1})
        cluster.append("t", events(0, 100))
        need(until(lambda: count(cluster) == 100), "the events did not appear")
        sh(f"cp -r {data} {hidden}" if hides_an_old_copy else f"mkdir {hidden}", check=False)
        # Without ingesters, the log alone has the events.
        for node in cluster.role("ingester"):
            cluster.signal(node, signal.SIGKILL)
        sh(f"mount --bind {hidden} {data}")
        acknowledged = sum(try_append(cluster, events(100 + n, 1)) for n in range(3))
        sh(f"umount -l {data}")
        need(until(lambda: try_append(cluster, events(-1, 1)), 60, 1), "no append is taken with the mount back")
        stop_all(cluster)
        start_all(cluster)
        until(lambda: count(cluster, where="n = -1"), 60)
        found = count(cluster, where="n >= 100")
        promised(found is not None and found >= acknowledged, f"{acknowledged} appends were acknowledged without the mount, and {found} count")


def main():
    episode(hides_an_old_copy=False)
    episode(hides_an_old_copy=True)


run(main)
