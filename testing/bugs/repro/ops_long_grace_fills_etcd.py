#!/usr/bin/env python3
"""With a long `--garbage-grace`, old commits fill etcd's quota, and all ingestion stops.

Promise: docs/guides/catalog.md, commits "take at most a third of its quota", and the status warns once etcd is three quarters full.
Cause: commits were trimmed only after the grace (`trim` in coordinator/src/retention.rs).
Right: twice the quota can be committed within the grace. If others fill etcd, the status says so before it is full.
"""
import base64
import time

from _known import start_etcd
from harness import Cluster, call, need, promised, run, until

QUOTA, ETCD = 16 << 20, "http://127.0.0.1:2379/v3"
# A table with these takes 110 KB in a commit.
COLUMNS = [{"name": "__time", "type": "timestamp"}, *({"name": f"{'c' * 100}{n}", "type": "long"} for n in range(1_000))]
TABLES = 2 * QUOTA // 110_000


def main():
    c = Cluster("--servers", "1", "--ingesters", "1", "--threads", "2", "--etcd", "127.0.0.1:2379", "--garbage-grace", "1h")
    start_etcd(lambda argv: c.spawn([*argv, "--quota-backend-bytes", str(QUOTA)]), f"{c.dir}/etcd")
    with c:
        for n in range(TABLES):
            status, reply = c.call("/v1/tables", {"name": "t", "columns": COLUMNS, "replicas": 1})
            need(status == 200 or n > 0, f"the first table was refused: {reply}")
            if status != 200 or c.call("/v1/tables/t", method="DELETE")[0] != 200:
                return promised(False, f"table {n} of {TABLES} failed: {reply}")
            time.sleep(0.4)

        def is_warned():
            return any("of its quota" in it for it in c.call("/v1/status")[1]["problems"])

        for n in range(QUOTA // 500_000):
            if int(call(f"{ETCD}/maintenance/status", {})[1]["dbSize"]) > 0.76 * QUOTA:
                return promised(until(is_warned, 60), "etcd is three quarters full, and the status has not warned")
            key, value = (base64.b64encode(it).decode() for it in (b"other/%d" % n, b"x" * 500_000))
            promised(call(f"{ETCD}/kv/put", {"key": key, "value": value})[0] == 200, "etcd is full, and the status has not warned")
            time.sleep(0.3)
        need(False, "etcd did not fill")


run(main)
