#!/usr/bin/env python3
"""Joins and windows whose rows do not fit in one broker's memory are refused, however many servers there are.

Promise: docs/reference/sql.md, "Large joins and windows".
Right: they run on the servers and spill there, also under a row filter. A key that has too many rows is named, and no work outlives its query.
"""
import re
import subprocess
import urllib.request

from _large_joins import QUERIES, in_order, load
from _secure import ADMIN, user
from harness import Cluster, need, promised, run, until

SMALL = ["--query-memory", "4MiB", "--scan-memory", "24MiB", "--operator-memory", "64MiB"]


def running_workers(cluster):
    lists = " ".join(f"/proc/{node['pid']}/task/*/children" for node in cluster.role("server"))
    workers = subprocess.getoutput(f"cat {lists} 2>/dev/null").split()
    return [pid for pid in workers if ") R " in subprocess.getoutput(f"cat /proc/{pid}/task/*/stat")]


def has_counted(url, metric):
    return re.search(f"^{metric}.* [1-9]", urllib.request.urlopen(url + "/metrics").read().decode(), re.MULTILINE)


def a_long_query_keeps_out_of_the_heavy_lane():
    sql = "SELECT COUNT(*), MAX(LENGTH(s)) FROM (SELECT MAX(REPEAT(kind, 150)) OVER () AS s FROM events) t"
    with Cluster("--servers", "1", "--threads", "2", "--query-memory", "192MiB") as cluster:
        load(cluster, 100_000)
        cluster.rows(sql)
        need(not has_counted(cluster.url, "baton_broker_stages_total"), "an ordinary query leaves the broker too")
        path = "/v1/queries/" + cluster.call("/v1/queries", {"query": sql})[1]["id"]
        need(until(lambda: cluster.call(path)[1]["state"] == "done", 100), "the long query does not end")
        promised(has_counted(cluster.url, "baton_broker_stages_total"), "a long query's heavy job stays on the broker")


def main():
    a_long_query_keeps_out_of_the_heavy_lane()
    with Cluster("--servers", "2", "--threads", "2", *SMALL, token=ADMIN) as cluster:
        oracle = load(cluster, 1_500_000)

        def check(sql, theirs, token=None):
            status, reply = cluster.sql(sql, token, timeout_ms=110_000)
            promised(status == 200 and in_order(reply["rows"]) == in_order(oracle.execute(theirs).fetchall()), f"{sql} gives {reply}")

        for sql in QUERIES:
            check(sql, sql)
        need(has_counted(cluster.role("server")[0]["url"], "baton_scan_spilled_bytes_total"), "nothing was spilled")

        joined, file = "SELECT e.id, e.kind, o.cents FROM events e LEFT JOIN orders o USING (id)", f"{cluster.dir}/joined.parquet"
        cluster.cli("export", joined, file)
        digests = [oracle.execute(f"SELECT COUNT(*), SUM(hash(id, kind, cents)) FROM {it}").fetchall() for it in (repr(file), f"({joined})")]
        promised(digests[0] == digests[1], f"the export has other rows: {digests}")

        chain = "SELECT COUNT(*) FROM kinds k0" + "".join(f" LEFT JOIN kinds k{n + 1} ON k{n + 1}.kind = k{n}.kind" for n in range(120))
        status, reply = cluster.sql(chain, partitioned=True, join_rewrites=False, timeout_ms=110_000)
        promised(status == 200 and reply["rows"] == [[6]], f"a deep plan gives {reply}")

        token = user(cluster, "tenant", "events", ["read"], "kind <> 'k2'")
        cluster.cli("user", "grant", "tenant", "orders", "read", "--where", "cents > 100")
        own = "WITH events AS (FROM main.events WHERE kind <> 'k2'), orders AS (FROM main.orders WHERE cents > 100) "
        for sql in QUERIES[:3]:
            check(sql, own + sql, token)

        status, reply = cluster.sql("SELECT MAX(s) FROM (SELECT MAX(REPEAT(kind, 200)) OVER (PARTITION BY u) AS s FROM events) t", timeout_ms=110_000)
        promised(status == 400 and "a window function by events.u" in reply["message"], f"one key's 200 MB give {reply}")

        status, reply = cluster.sql("SELECT COUNT(*) FROM events a JOIN events b ON a.u = b.u AND a.id * b.id % 7 = 1", timeout_ms=1_500)
        need(status == 504, f"the endless join gives {reply}")
        promised(until(lambda: not running_workers(cluster)), "workers go on after the deadline")


run(main)
