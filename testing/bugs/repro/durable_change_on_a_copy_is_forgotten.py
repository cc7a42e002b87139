#!/usr/bin/env python3
"""A change that was confirmed on an old copy of deep storage is undone without a word when the original comes back.

The whole cluster restarts without its mount, on a copy under the mount point that lacks only checkpoints, and so is admitted.
Promise: docs/guides/catalog.md, "Whichever of the two a coordinator runs on first then becomes the original, and the other is
refused from that moment", and "A catalog that has lost a confirmed change is refused".
Cause: a note of a confirmed change holds only its version (storage/src/identity/confirmations.rs). The original has another commit
at that version, and a catalog in files has no pulses.
Right: the copy is refused, or the original is once the copy has confirmed a change.
"""
from _durable import *
from glob import glob


def main():
    with Cluster(*SMALL, "--checkpoint-interval", "250ms") as cluster:
        deep, old = f"{cluster.dir}/c/deep", f"{cluster.dir}/old"
        cluster.create("t", {"n": "long"}, source={"partitions": 1})
        cluster.create("u", {"n": "long"})
        cluster.load("u", events(0, 100))
        sh(f"cp -r {deep} {old}", check=False)
        first, feeder = version(cluster), Feeder(cluster)
        need(until(lambda: version(cluster) > first + 80, 120, 0.5), "too little was committed")
        feeder.stop()

        stop_all(cluster)
        sh(f"mount --bind {old} {deep}")
        start_all(cluster)
        is_deleted = until(lambda: cluster.call("/v1/tables/u/delete", {"where": "n < 50"}, timeout=10)[0] == 200, 30, 1)
        # The guide gives brokers a moment to copy the note.
        newest = lambda folder: max(map(os.path.basename, glob(f"{folder}/confirmations/*/*")), default="")
        until(lambda: all(newest(node["dir"]) == newest(deep) for node in cluster.role("broker")), 20)
        stop_all(cluster)
        sh(f"umount -l {deep}")
        start_all(cluster)
        found = until(lambda: count(cluster, "u"), 30)
        promised(not is_deleted or found != 100, "a deletion was confirmed, and its 50 rows are back")


run(main)
