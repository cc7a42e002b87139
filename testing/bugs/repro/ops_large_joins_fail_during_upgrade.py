#!/usr/bin/env python3
"""During a rolling upgrade from 0.4.0, large joins and windows are refused as `too_large` from the first new server until the broker follows.

Both releases answer them. The error says that asking again will not help, and neither it nor the guide names the upgrade.
Promise: UP1 and UP5 (docs/guides/upgrading.md): nodes restart in any order, the cluster goes on answering, and no query fails.
Cause: a new server refuses the old broker's stage (`other_release` in crates/sql/src/run/partitioned/worker/mod.rs), probably since
`PlanOrigin` is plain postcard without a format, and has gained two fields.
The broker then computes the query alone, and lacks the memory.
Right: the queries are answered while the releases are mixed.
"""
from _access_kit import make_events
from _upgrade import V0_4, OldCluster
from harness import BINARY, need, promised, run, until

QUERIES = {
    "a join": "SELECT COUNT(*), SUM(a.advertiser * b.advertiser) FROM events a JOIN events b ON a.visitor = b.visitor",
    "a window": "SELECT SUM(r) FROM (SELECT RANK() OVER (PARTITION BY advertiser ORDER BY visitor) AS r FROM events)",
}


def verdict(cluster, query):
    """The rows, or the message of a 400. Any other error may pass."""
    status, reply = need(until(lambda: (it := cluster.sql(query, cache=False))[0] in (200, 400) and it, 90, 1), f"{query} got no verdict")
    return reply["rows"] if status == 200 else reply["message"]


def main():
    with OldCluster(V0_4, "--threads", "2", "--memory", "2GiB") as c:
        make_events(c)
        for k in (1, 2, 3):
            c.rows(f"INSERT INTO events SELECT __time, advertiser + {30 * k}, MD5(visitor || '{k}') FROM events WHERE advertiser <= 30")
        before = {name: verdict(c, query) for name, query in QUERIES.items()}
        need(all(isinstance(it, list) for it in before.values()), f"0.4.0 does not answer: {before}")
        c.switch(BINARY, c.role("server")[:1])
        seen = {name: verdict(c, query) for name, query in QUERIES.items()}
        c.upgrade(finish=False)
        need(until(lambda: all(verdict(c, query) == before[name] for name, query in QUERIES.items())), "the control, with only new nodes, failed")
        for name, got in seen.items():
            promised(got == before[name], f"with one server upgraded, {name} of 2.4 million rows got: {got}")


run(main)
