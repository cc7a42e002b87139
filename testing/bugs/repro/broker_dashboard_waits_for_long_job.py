#!/usr/bin/env python3
"""A dashboard's query that does not fit in one slot beside an asynchronous query's job waits for that job, until past its own deadline.

Promise: docs/reference/sql.md, slow queries "delay a quick one by well under a second".
Cause: sql/src/run/process/lane.rs (`makes_way_for`). A long query's job is killed for one that needs its whole slot only once it has run twice
as long as before, which has no maximum.
Right: the dashboard is answered in about the time that it takes alone, and the asynchronous query still ends (broker_long_query_is_preempted_for_ever.py).
"""
from harness import *

DASHBOARD = "SELECT MAX(r), MAX(s) FROM (SELECT SUM(v) OVER () AS r, SUM(w) OVER () AS s FROM t)"
LONG = "SELECT COUNT(*) FROM (SELECT v FROM t WHERE v < 20000) a JOIN t b ON (a.v * b.v) % 7 = b.w"
# The lane is the broker's, and queries of so many rows would leave it for the servers.
ON_BROKER = {"partitioned": False}


def main():
    with Cluster("--servers", "1", "--threads", "2", "--memory", "1GiB") as cluster:
        cluster.create("t", {"v": "long", "w": "long"}, replicas=1, tuning="off")
        cluster.load("t", [{"__time": n, "v": n, "w": 1} for n in range(1_900_000)])
        started = time.time()
        cluster.rows(DASHBOARD, **ON_BROKER)
        alone = time.time() - started
        path = "/v1/queries/" + cluster.call("/v1/queries", {"query": LONG, **ON_BROKER})[1]["id"]
        # The first dashboard kills the job after this long, so its next run is twice as long.
        time.sleep(12)
        cluster.rows(DASHBOARD, cache=False, **ON_BROKER)
        time.sleep(2)
        need(cluster.call(path)[1]["state"] == "running", f"the asynchronous query has ended: {cluster.call(path)[1]}")
        limit = 3 * alone + 5
        status, reply = cluster.sql(DASHBOARD, cache=False, timeout_ms=int(limit * 1000), **ON_BROKER)
        promised(status == 200, f"a query of {alone:.1f} s with a timeout of {limit:.0f} s gets {status} beside one asynchronous query: {reply}")


run(main)
