#!/usr/bin/env python3
"""One user's slow joins fill a server's `--spill-disk`, so that others' small joins and windows fail as too large.

Promise: docs/guides/sharing.md: a tenant who asks too much is refused alone.
Cause: crates/scan/src/partitioned/storage.rs counted the space of all queries together, and a join keeps its inputs until it ends.
Right: a user gets three quarters of the space, and another's window that needs less than the rest is answered.
"""
import time

from _access_kit import ADMIN, SLOW_JOIN, make_events, ok
from _secure import user
from harness import Cluster, need, promised, run


def main():
    flags = ["--servers", "1", "--ingesters", "1", "--threads", "2", "--memory", "4GiB", "--scan-memory", "32MiB", "--spill-disk", "128MiB"]
    with Cluster(*flags, token=ADMIN) as cluster:
        make_events(cluster)
        greedy, other = (user(cluster, name, "events", ["read"]) for name in ("greedy", "other"))
        window = "SELECT SUM(r) FROM (SELECT RANK() OVER (PARTITION BY advertiser ORDER BY visitor) AS r FROM events WHERE advertiser <= 20) t"
        alone = ok(cluster.sql(window, other, partitioned=True), "the window alone")["rows"]

        def is_kept(advertisers):
            """Starts a join of so many advertisers' rows, and says whether they found room."""
            join = {"query": f"{SLOW_JOIN} WHERE a.advertiser <= {advertisers} AND b.advertiser <= {advertisers}", "partitioned": True}
            started = ok(cluster.call("/v1/queries", join, greedy), "a join")["id"]
            time.sleep(1.5)
            state = cluster.call(f"/v1/queries/{started}", token=greedy)[1]
            need(state["state"] == "running" or "--spill-disk" in str(state), f"a join ended as {state}")
            return state["state"] == "running"

        starts = iter(range(15))
        for advertisers in (30, 10, 3):
            all(is_kept(advertisers) for _ in starts)
        status, reply = cluster.sql(window, other, partitioned=True, cache=False, timeout_ms=110_000)
        promised(reply.get("rows") == alone, f"beside one user's joins, another's window got {status} {reply}")


run(main)
