#!/usr/bin/env python3
"""Deleting one tenant's rows, or erasing one person, has every tenant's panels computed again.

Promise: docs/guides/erasure.md: a deletion leaves the cached results of the tenants and values that it does not concern alone.
Cause: a deletion voided cached partials by its time alone, unless its rows could be subtracted.
Right: the other tenants' panels read nothing, and the panels that it concerns count the rows that are left.
"""
from harness import *

ROWS = {"small": 300, "other": 300, "large": 40_000}


def main():
    # Without jobs no deletion is purged meanwhile.
    with Cluster("--job-slots", "0") as cluster:
        cluster.create("t", {"shop": "string", "person": "long", "city": "long"}, tenant="shop", tuning="off")
        start = now_ms() // HOUR * HOUR - 5 * HOUR
        for number, (shop, count) in enumerate(ROWS.items()):
            cluster.append("t", [{"__time": start + n * HOUR // count, "shop": shop, "person": number * 1000 + n % 100, "city": n % 7} for n in range(count)])
        need(cluster.rows("SELECT COUNT(*) FROM t", max_lag_ms=0) == [[sum(ROWS.values())]], "the events are not saved")

        def panel(shop):
            """Its count, and the rows that it has read. No erased row can be subtracted from a distinct count."""
            status, reply = cluster.sql(f"SELECT COUNT(*), COUNT(DISTINCT city) FROM t WHERE shop = '{shop}'")
            need(status == 200, f"a panel got {status} {reply}")
            return reply["rows"][0][0], reply["stats"]["rows_read"]

        for where, concerned, left in ("shop = 'large'", "large", 0), ("person = 5", "small", 297):
            for shop in ROWS:
                panel(shop)
            status, reply = cluster.call("/v1/tables/t/delete", {"where": where})
            need(status == 200, f"a deletion got {status} {reply}")
            promised(panel(concerned)[0] == left, f"the rows with {where} are still counted")
            other = panel("other")
            promised(other == (300, 0), f"after deleting the rows with {where}, another tenant's panel counted and read {other}")


run(main)
