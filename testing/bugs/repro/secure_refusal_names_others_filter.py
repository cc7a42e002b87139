#!/usr/bin/env python3
"""The refusal to drop, widen or forget a column tells a table's admin another user's name and row filter.

Promise: SECURITY.md, only the cluster's admins see the users and their grants.
Cause: `check_row_filters` (catalog/src/columns.rs) and `check_forgetting` (catalog/src/forget.rs) quoted the grant that stood in the way.
Right: the change is still refused, but without the name and the filter.
"""
from _secure import *


def main():
    with Cluster("--servers", "1", "--ingesters", "1", "--threads", "2", *HASTY, "--expiry-undo", "2s", token=ADMIN) as cluster:
        summaries = [{"by": ["customer"], "aggregates": ["COUNT(*)"]}]
        table = cluster.create("t", {"customer": "string", "shop": "long"}, replicas=1, summaries=summaries, keep={"raw": "2d"})
        cluster.load("t", [{"__time": now_ms() - 10 * DAY, "customer": "ann", "shop": 1}])
        need(until(lambda: cluster.sql("SELECT MAX(shop) FROM t")[1].get("code") == "rows_gone", 90, 0.5), "the day was not rolled up")
        user(cluster, "auditor", "t", ["read"], "shop = 4711 OR customer IS NULL OR customer = 'suspect'")
        owner, others = user(cluster, "owner", "t", ["admin"]), table["columns"][:2]
        need(cluster.call("/v1/users", token=owner)[0] == 403, "a table's admin may list the users")
        for mode in ["", "dry_run=true"]:
            update = lambda columns: cluster.call(f"/v1/tables/t?{mode or 'confirm=true'}", {**table, "columns": columns}, owner, method="PUT")
            forget = cluster.call(f"/v1/tables/t/delete?{mode}", {"where": "customer = 'ann'", "forget": ["customer"]}, owner)
            for status, reply in [update(others), update([*others, {"name": "shop", "type": "string"}]), forget]:
                need(status == 400, f"a change was not refused: {status} {reply}")
                promised(not any(secret in str(reply) for secret in ["auditor", "4711", "suspect"]), f"the table's admin is told: {reply}")


run(main)
