#!/usr/bin/env python3
"""A standby or a broker starts on an old copy of deep storage that the leader refuses, so a confirmed deletion is undone.

Promise: docs/guides/catalog.md, "A catalog that has lost a confirmed change is refused", and "No node answers from an old copy".
Cause: the note of a confirmed change was only in deep storage, which goes back with a catalog in files, and in the leader's folder.
Right: every coordinator and broker that ran at the time refuses the copy, and all is well when the original is back.
"""
from _durable import *
from glob import glob


def main():
    with Cluster(*SMALL, "--coordinators", "2") as cluster:
        deep, old = f"{cluster.dir}/c/deep", f"{cluster.dir}/old"
        readers = cluster.role("coordinator") + cluster.role("broker")
        cluster.create("t", {"n": "long"})
        cluster.load("t", events(0, 100))
        sh(f"cp -r {deep} {old}", check=False)
        status, reply = cluster.call("/v1/tables/t/delete", {"where": "n < 50"})
        need(status == 200 and count(cluster) == 50, f"the deletion got {status} {reply}")
        noted = lambda node: any(int(os.path.basename(it)) >= reply["version"] for it in glob(f"{node['dir']}/confirmations/*/*"))
        until(lambda: all(map(noted, readers)), 20)

        stop_all(cluster)
        sh(f"mount --bind {old} {deep}")
        start_all(cluster)
        running = lambda: [node["name"] for node in readers if cluster.alive(node)]
        until(lambda: count(cluster) or not running(), 60)
        promised(not running(), f"{running()} run on the old copy, where {count(cluster)} rows count instead of 50")

        stop_all(cluster)
        sh(f"umount -l {deep}")
        start_all(cluster)
        promised(until(lambda: count(cluster) == 50, 60), f"on the original, {count(cluster)} rows count instead of 50")


run(main)
