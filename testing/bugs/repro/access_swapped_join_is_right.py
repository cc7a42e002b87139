#!/usr/bin/env python3
"""A long join whose tasks are swapped out again and again for quick queries must keep its progress, and give the right answer.

Promise: docs/reference/sql.md: large joins give way to dashboards, and no answer is silently wrong.
Cause: it guards the fix for access_long_joins_shut_out_others, in crates/server/src/fragments/turns.rs.
Right: both joins give what one gives alone, and no worker dies.
"""

from _access_kit import make_events, ok
from harness import Cluster, need, promised, run, until

JOIN = """SELECT COUNT(*), MAX(a.visitor || b.visitor) FROM events a JOIN events b
    ON a.advertiser = b.advertiser AND MD5(a.visitor || b.visitor) < '01' WHERE a.advertiser <= 2 AND a.visitor < '04'"""
RANKS = "SELECT SUM(place) FROM (SELECT RANK() OVER (PARTITION BY advertiser ORDER BY visitor) AS place FROM events) ranked"


def main():
    with Cluster("--servers", "1", "--ingesters", "1", "--threads", "2", "--memory", "4GiB") as cluster:
        make_events(cluster)
        right, ranks = cluster.rows(JOIN, partitioned=True, timeout_ms=300_000), cluster.rows(RANKS)
        started = [ok(cluster.call("/v1/queries", {"query": JOIN, "partitioned": True}), "a join") for _ in range(2)]
        paths = [f"/v1/queries/{reply['id']}" for reply in started]

        def have_ended_after_refresh():
            promised(cluster.rows(RANKS) == ranks, "a quick query is wrong beside the joins")
            return all(cluster.call(path)[1]["state"] != "running" for path in paths)

        need(until(have_ended_after_refresh, 600, 2.5), "the joins do not end")
        results = [cluster.call(f"{path}/result")[1] for path in paths]
        promised(all(it.get("rows") == right for it in results), f"the joins gave {results}, and not {right}")
        promised(b"baton_broker_stage_retries_total" not in cluster.call("/metrics")[1], "a task failed")


run(main)
