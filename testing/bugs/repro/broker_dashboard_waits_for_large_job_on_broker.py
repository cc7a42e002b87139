#!/usr/bin/env python3
"""As broker_dashboard_waits_for_large_job.py, but both queries stay on the broker, as they do for estimates and during an upgrade.

Promise: docs/reference/sql.md, slow queries "delay a quick one by well under a second".
Cause: sql/src/run/process/lane.rs. The paused job kept its memory, and was killed only once it had run twice as long as before.
Right: the dashboard is answered in about the time that it takes alone. The long job keeps its progress, and its answer is right.
"""
import subprocess
import time

from _secure import anonymous_mib
from harness import Cluster, need, promised, run, until

ROWS = 1_900_000
TOTAL = ROWS * (ROWS - 1) // 2
DASHBOARD = "SELECT MAX(r), MAX(s) FROM (SELECT SUM(v) OVER () AS r, SUM(w) OVER () AS s FROM t)"
LONG = """SELECT COUNT(*), MAX(r), MAX(s) FROM (SELECT v FROM t WHERE v < {}) a
    JOIN (SELECT v, w, SUM(v) OVER () AS r, SUM(w) OVER () AS s FROM t) b ON (a.v * b.v) % 7 = b.w"""


def main():
    with Cluster("--servers", "1", "--threads", "2", "--memory", "1GiB") as cluster:
        cluster.create("t", {"v": "long", "w": "long"}, replicas=1, tuning="off")
        cluster.load("t", [{"__time": n, "v": n, "w": 1} for n in range(ROWS)])
        started = time.time()
        cluster.rows(DASHBOARD, partitioned=False)
        alone = time.time() - started
        limit = 3 * alone + 5

        def large_workers():
            children = subprocess.getoutput(f"cat /proc/{cluster.role('broker')[0]['pid']}/task/*/children 2>/dev/null")
            return [pid for pid in children.split() if anonymous_mib(pid) > 120]

        def start(rows):
            path = "/v1/queries/" + cluster.call("/v1/queries", {"query": LONG.format(rows), "partitioned": False})[1]["id"]
            need(until(large_workers, 60), "the long job does not hold much memory")
            return path

        def refresh():
            status, reply = cluster.sql(DASHBOARD, cache=False, partitioned=False, timeout_ms=int(limit * 1000))
            what = f"a query of {alone:.1f} s with a timeout of {limit:.0f} s gets {status} beside one asynchronous query: {reply}"
            return promised(status == 200 and reply["rows"] == [[TOTAL, ROWS]], what)

        # If the first dashboard kills the job after this long, its next run is twice as long.
        path = start(20_000)
        time.sleep(2 * limit)
        cluster.rows(DASHBOARD, cache=False, partitioned=False)
        time.sleep(limit)
        need(cluster.call(path)[1]["state"] == "running", f"the asynchronous query has ended: {cluster.call(path)[1]}")
        if not refresh():
            return
        cluster.call(path, method="DELETE")
        need(until(lambda: not large_workers(), 60), "the long job was not cancelled")

        path, give_up = start(140), time.time() + 40 * limit
        while refresh() and time.time() < give_up:
            if until(lambda: cluster.call(path)[1]["state"] != "running", alone):
                break
        # A row of b whose v is no multiple of 7 matches one in 7 rows of a.
        expected = [[140 // 7 * (ROWS - len(range(0, ROWS, 7))), TOTAL, ROWS]]
        reply = cluster.call(path + "/result")[1]
        promised(reply.get("rows") == expected, f"beside dashboards, the long query gives {reply}, and not {expected}")


run(main)
