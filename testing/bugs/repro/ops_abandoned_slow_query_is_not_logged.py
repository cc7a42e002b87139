#!/usr/bin/env python3
"""A slow query whose client gives up is neither logged nor counted, so an outage in which all dashboards time out raises no alert on queries.

Promise: OP7 (docs/guides/operating.md): "A broker logs the queries that get a 5xx or take over 2 s", and the alerts
BatonSlowQueries and BatonOverloaded go by `baton_query_seconds` and `baton_queries_total`.
Cause: `Service::run` in crates/api/src/service.rs logs and counts after its `await`, and a client that leaves drops the future before that.
Right: the query is logged as slow, and its time is in the histogram.
"""
import re
import signal
import time
from pathlib import Path

from harness import Cluster, need, now_ms, promised, run


def traces(c):
    logged = len(re.findall("a slow query|a query failed", Path(c.role("broker")[0]["log"]).read_text()))
    timed = re.search(r"^baton_query_seconds_count (\d+)", c.call("/metrics")[1].decode(), re.MULTILINE)
    return logged, int(timed.group(1))


def new_traces(client_waits, fields):
    with Cluster("--threads", "2", "--memory", "2GiB") as c:
        c.create("t", {"n": "long"})
        c.load("t", [{"__time": now_ms(), "n": 1}])
        for node in c.role("server") + c.role("ingester"):
            c.signal(node, signal.SIGSTOP)
        before = traces(c)
        status, _ = c.call("/v1/sql", {"query": "SELECT SUM(n) FROM t", **fields}, timeout=client_waits)
        time.sleep(5)
        return status, [now - then for now, then in zip(traces(c), before, strict=True)]


def main():
    status, seen = new_traces(30, {"timeout_ms": 2800})
    need(status >= 500 and seen == [1, 1], f"the control, which the broker ends itself, got {status} and left {seen}")
    status, (logged, timed) = new_traces(2.8, {})
    need(status == 0, f"the query got {status} before its client left")
    promised(logged and timed, f"a query of 2.8 s left {logged} lines in the log, and {timed} samples in baton_query_seconds")


run(main)
