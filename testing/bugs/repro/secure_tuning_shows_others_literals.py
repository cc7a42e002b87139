#!/usr/bin/env python3
"""A reader finds the literals of other users' queries in `sys.tuning`, `sys.query_log` and EXPLAIN.

Promise: SECURITY.md, only the cluster's admins see "others' queries".

Cause: tuning makes a summary of a frequent scan, with its conditions, and every reader of the whole table was shown its definition.

Right: only the cluster's admins are shown the constants of a summary that tuning chose.
"""
from _secure import *

SOONER = ["--tuning-patience", "2s", "--tuning-interval", "1s", "--tuning-rows", "100000"]
ASKED = "SELECT k, COUNT(*) FROM t WHERE campaign = 'takeover' GROUP BY k"


def main():
    with Cluster("--threads", "2", *SOONER, *HASTY, token=ADMIN) as cluster:
        cluster.create("t", {"campaign": "string", "k": "long"})
        start = (now_ms() // DAY - 10) * DAY
        lines = (f"{start + n * 50},{('spring', 'takeover', 'other')[n % 3]},{n % 5}\n" for n in range(1_200_000))
        cluster.cli("load", "t", cluster.file("rows.csv", "__time,campaign,k\n" + "".join(lines)))
        reader = user(cluster, "reader", "t", ["read"])

        def ask_and_look():
            cluster.sql(ASKED, cache=False)
            return cluster.rows("SELECT 1 FROM sys.tuning WHERE origin = 'chosen' AND definition LIKE '%takeover%'")

        need(until(ask_and_look, 90, 0.05), "tuning chose no summary with the query's literals")
        status, reply = cluster.sql("SELECT * FROM sys.tuning", reader)
        need(status == 200 and "chosen" in str(reply["rows"]), f"the reader got {status} {reply}")
        promised("takeover" not in str(reply["rows"]), f"the reader is shown {reply['rows']}")


run(main)
