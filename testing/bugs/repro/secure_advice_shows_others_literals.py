#!/usr/bin/env python3
"""A table's admin finds the literals of other users' queries in advice, and in the replies to deletions in rolled-up days.

Promise: SECURITY.md, only the cluster's admins see "others' queries".

Cause: tuning makes a summary of a frequent scan, with its conditions, and those routes gave its definition.

Right: only the cluster's admins are shown the constants of a summary that tuning chose.
"""
from _secure import *

SOONER = ["--tuning-patience", "2s", "--tuning-interval", "1s", "--tuning-rows", "100000", "--expiry-undo", "2s"]


def main():
    with Cluster("--threads", "2", *SOONER, *HASTY, token=ADMIN) as cluster:
        table = cluster.create("t", {"campaign": "string", "k": "long", "person": "long"})
        start = (now_ms() // DAY - 10) * DAY
        lines = (f"{start + n * 50},{('spring', 'takeover', 'other')[n % 3]},{n % 5},{n % 7}\n" for n in range(1_200_000))
        cluster.cli("load", "t", cluster.file("rows.csv", "__time,campaign,k,person\n" + "".join(lines)))
        owner = user(cluster, "owner", "t", ["admin"])

        def ask_and_look():
            cluster.sql("SELECT k, SUM(person) FROM t WHERE campaign = 'takeover' GROUP BY k", cache=False)
            return cluster.rows("SELECT 1 FROM sys.tuning WHERE origin = 'chosen' AND definition LIKE '%takeover%'")

        need(until(ask_and_look, 90, 0.05), "tuning chose no summary with the query's literals")
        need(until(lambda: ask_and_look() and "takeover" in str(cluster.call("/v1/tables/t/advice")), 60), "the cluster's admin is not advised of it")
        status, reply = cluster.call("/v1/tables/t/advice", token=owner)
        need(status == 200, f"the table's admin got {status} {reply}")
        promised("takeover" not in str(reply), f"the table's admin is advised of {reply.get('summaries')}")

        status, reply = cluster.call("/v1/tables/t?confirm=true", {**table, "keep": {"raw": "2d", "tuned": True}}, method="PUT")
        need(status == 200, f"the update got {status} {reply}")
        is_gone = lambda: ask_and_look() is not None and cluster.sql("SELECT campaign, MAX(k) FROM t GROUP BY 1", cache=False)[1].get("code") == "rows_gone"
        need(until(is_gone, 90, 0.5), "the day was not rolled up")
        for more in [{}, {"forget": ["person"]}, {"forget": ["person"], "drop_summaries": True}]:
            reply = cluster.call("/v1/tables/t/delete?dry_run=true", {"where": "person = 3", **more}, owner)[1]
            promised("takeover" not in str(reply), f"a deletion with {more} tells the table's admin: {reply}")


run(main)
