#!/usr/bin/env python3
"""A query waits until past its deadline for an asynchronous query's job, if the two together need more than all workers' memory.

Promise: docs/reference/sql.md, slow queries "delay a quick one by well under a second".
Cause: sql/src/run/process/lane.rs (`makes_way_for`). The long job is killed only once it has run twice as long as before, or it would never end.
Right: the dashboard is answered in about the time that it takes alone, and the asynchronous query still ends (broker_long_query_is_preempted_for_ever.py).
"""
from _secure import *

DASHBOARD = "SELECT MAX(r), MAX(s) FROM (SELECT SUM(v) OVER () AS r, SUM(w) OVER () AS s FROM t)"
LONG = """SELECT COUNT(*), MAX(r), MAX(s) FROM (SELECT v FROM t WHERE v < 20000) a
    JOIN (SELECT v, w, SUM(v) OVER () AS r, SUM(w) OVER () AS s FROM t) b ON (a.v * b.v) % 7 = b.w"""


def main():
    with Cluster("--servers", "1", "--threads", "2", "--memory", "1GiB") as cluster:
        cluster.create("t", {"v": "long", "w": "long"}, replicas=1, tuning="off")
        cluster.load("t", [{"__time": n, "v": n, "w": 1} for n in range(1_900_000)])
        started = time.time()
        cluster.rows(DASHBOARD)
        alone = time.time() - started
        path = "/v1/queries/" + cluster.call("/v1/queries", {"query": LONG})[1]["id"]
        workers = lambda role: subprocess.getoutput(f"cat /proc/{cluster.role(role)[0]['pid']}/task/*/children 2>/dev/null").split()
        # On a server, the rows that the job would hold wait in partitions.
        is_on_server = lambda: any(") R " in subprocess.getoutput(f"cat /proc/{pid}/task/*/stat") for pid in workers("server"))
        need(until(lambda: is_on_server() or any(anonymous_mib(pid) > 120 for pid in workers("broker")), 60), "the long job does not hold much memory")
        # The first dashboard kills the job after this long, so its next run is twice as long.
        limit = 3 * alone + 5
        time.sleep(2 * limit)
        cluster.rows(DASHBOARD, cache=False)
        time.sleep(limit)
        need(cluster.call(path)[1]["state"] == "running", f"the asynchronous query has ended: {cluster.call(path)[1]}")
        status, reply = cluster.sql(DASHBOARD, cache=False, timeout_ms=int(limit * 1000))
        promised(status == 200, f"a query of {alone:.1f} s with a timeout of {limit:.0f} s gets {status} beside one asynchronous query: {reply}")


run(main)
