#!/usr/bin/env python3
"""A tenant's sums of doubles come from summaries, and have the digits that the rows give.

Promise: docs/guides/tenants.md: under a row filter they are added exactly, and summaries of a table with a `tenant` serve them.
Right: each sum is the exact one, rounded once, also if its values span too many orders of magnitude for a summary to keep it so.
"""
import math
import random

from _secure import ADMIN, user
from harness import DAY, Cluster, need, now_ms, promised, run, until

FLAGS = ["--threads", "2", "--summary-rows", "300", "--tuning-interval", "1s"]
QUERY = "SELECT n, SUM(x), SUM(x) FILTER (WHERE n > 0), AVG(x), SUM(y) FROM {} GROUP BY 1 ORDER BY 1"
SUMMARY = {"by": ["owner", "n"], "aggregates": ["SUM(x)", "SUM(y)"]}


def main() -> None:
    draw, start = random.Random(1), (now_ms() // DAY - 10) * DAY
    with Cluster(*FLAGS, token=ADMIN) as cluster:
        for table, orders in ("usual", 12), ("wild", 200):
            cluster.create(table, {"owner": "string", "n": "long", "x": "double", "y": "double"}, tenant="owner", summaries=[SUMMARY])
            sums: dict[int, list[float]] = {0: [], 1: [], 2: []}
            for _ in range(3):
                owners, values = draw.choices("abc", k=4_000), (draw.uniform(-1, 1) * 10.0 ** draw.randint(-orders, orders) for _ in range(4_000))
                rows = [(owner, draw.randrange(3), x) for owner, x in zip(owners, values, strict=True)]
                cluster.load(table, [{"__time": start + draw.randrange(3 * DAY), "owner": owner, "n": n, "x": x} for owner, n, x in rows])
                for owner, n, x in rows:
                    sums[n] += [x] * (owner == "a")
            token = user(cluster, table, table, ["read"], "owner = 'a'")
            need(until(lambda: cluster.call("/v1/status")[1]["settled"], 120, 0.5), "the cluster did not settle")
            wanted = [[n, math.fsum(it), math.fsum(it) if n else None, math.fsum(it) / len(it), None] for n, it in sums.items()]
            for summaries in True, False:
                given = cluster.rows(QUERY.format(table), token=token, summaries=summaries)
                promised(given == wanted, f"with summaries={summaries}, {table} gave {given}, and not {wanted}")
        logged = "SELECT MAX(summary_rows) FROM sys.query_log WHERE user_name = 'usual'"
        need(until(lambda: cluster.rows(logged) != [[None]]), "the tenant's scans were not logged")
        promised(cluster.rows(logged)[0][0] > 0, "no summary served the tenant")


run(main)
