#!/usr/bin/env python3
"""A moment in which the network resets a broker's connections counts as two servers' deaths, so a query is refused after all is well again.

Promise: docs/guides/failures.md, a query is refused for 5 s "If two nodes in a row die while they run the same piece", and "Baton
recovers from most failures by itself". No node dies here. The drills of testing/audit report this as `no-failed-query`.
Cause (inferred from the message): a broken connection is taken for a death, and the quarantine is not lifted when the same process answers again.
Right: once the broker reaches the servers again, and they are the processes that it knew, it answers the query.
"""
from _durable import *

QUERY = "SELECT SUM(n) FROM t"


def main():
    with Cluster(*SMALL, "--servers", "3") as cluster:
        ask = lambda sql: cluster.sql(sql, cache=False, summaries=False)
        ports = ", ".join(server["address"].split(":")[1] for server in cluster.role("server"))
        cluster.create("t", {"n": "long"}, replicas=3)
        cluster.load("t", events(0, 100))
        for _ in range(3):
            need(until(lambda: all(ask(QUERY)[0] == 200 for _ in range(30)), 60), "the query is not answered without a fault")
            sh(f"nft 'add table inet cut; add chain inet cut in {{ type filter hook input priority 0; }};"
               f" add rule inet cut in tcp dport {{ {ports} }} tcp flags & (syn | rst) == 0 meta length > 100 reject with tcp reset'")
            ask(QUERY)
            sh("nft delete table inet cut")
            need(until(lambda: ask("SELECT MAX(n) + MIN(n * n) FROM t")[0] == 200), "no other query is answered after the cut")
            need(all(map(cluster.alive, cluster.nodes)), "a node has died")
            if not promised("two nodes in a row" not in str(reply := ask(QUERY)), f"no node has died, other queries are answered, and this one gets {reply}"):
                return


run(main)
