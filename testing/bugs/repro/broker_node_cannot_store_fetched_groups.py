#!/usr/bin/env python3
"""A server that cannot write to its disk fails a large group-by whose own share fits in its memory, once it must fetch the other's groups.

Promise: docs/guides/failures.md: "A server's disk is full. Users notice nothing."

Cause: each partition was given to one node, and to no other if that one could not store what it had fetched (broker/src/exchange.rs).

Right: another node merges those partitions, and every group counts once.
"""
from harness import *

ROWS = 300_000


def main():
    # At some of the sizes below, half of the groups fit in this memory, and three quarters do not.
    with Cluster("--threads", "2", "--memory", "1GiB", "--scan-memory", "8MiB", "--node-memory", "1MiB") as cluster:
        cluster.create("t", {"__time": {"type": "timestamp", "format": "epoch_ms"}, "n": "long"}, replicas=1, tuning="off")
        cluster.cli("load", "t", cluster.file("rows.csv", "__time,n\n" + "".join(f"{n % 8 * 40 * DAY + n},{n}\n" for n in range(ROWS))))
        need(until(lambda: cluster.call("/v1/status")[1]["settled"], 60), "the cluster does not come to rest")

        # Groups spill to the node's own folder, and its segments lie below that.
        folder = cluster.role("server")[0]["dir"]
        mount = lambda *words: subprocess.run(["mount", *words], check=True)
        mount("--bind", folder + "/data", folder + "/data")
        mount("--rbind", folder, folder)
        mount("-o", "remount,bind,ro", folder)
        try:
            for n in range(60_000, ROWS + 1, 20_000):
                sums = ", ".join(f"SUM(n * 1.{digit}e0) AS x{digit}" for digit in (1, 3, 7))
                groups = f"SELECT n, SUM(n) AS s, COUNT(*) AS c, {sums} FROM t WHERE n < {n} GROUP BY 1"
                status, reply = cluster.sql(f"SELECT COUNT(*), SUM(s), SUM(c), MIN(x1) + MIN(x3) + MIN(x7) FROM ({groups})", timeout_ms=100_000)
                need(status not in (0, 504), f"got {status} {reply}")
                promised(reply.get("rows") == [[n, n * (n - 1) // 2, n, 0]], f"{n} groups gave {status} {reply}")
        finally:
            subprocess.run(["umount", "--lazy", folder])
            subprocess.run(["umount", "--lazy", folder + "/data"])


run(main)
