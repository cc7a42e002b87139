#!/usr/bin/env python3
"""A join of rolled-up days to a dimension gets `rows_gone`, though the kept summary answers it.

sql.md says that the largest table is grouped below the join, and that summaries serve that scan. roll-up.md says that such a query gets the same
answer after the roll-up as before. A user with a row filter does get it.
"""
from harness import *

JOIN = "SELECT d.v, SUM(o.v) FROM past o JOIN dim d ON o.k = d.k GROUP BY 1 ORDER BY 1"


def main():
    with Cluster("--threads", "2", "--expiry-undo", "2s") as cluster:
        cluster.create("past", {"k": "long", "v": "long"}, keep={"raw": "2d"}, summaries=[{"by": ["k"], "aggregates": ["SUM(v)"]}])
        cluster.create("dim", {"k": "long", "v": "long"})
        cluster.load("past", [{"__time": now_ms() - 9 * DAY, "k": n % 5, "v": 1} for n in range(4000)])
        cluster.load("dim", [{"__time": now_ms(), "k": n, "v": n % 2} for n in range(5)])
        need(until(lambda: cluster.sql("SELECT * FROM past")[0] == 400, 120), "nothing was rolled up")
        status, reply = cluster.sql(JOIN)
        promised(reply.get("rows") == [[0, 2400], [1, 1600]], f"the join got {status} {reply}")


run(main)
