#!/usr/bin/env python3
"""The alert BatonDataUnavailable misses a broker's first failed queries, since their counter does not exist until it is above zero.

Promise: OP7 (docs/guides/operating.md): the shipped alerts work with `/metrics`. docs/guides/alerts.yaml pages on
`rate(baton_queries_total{outcome=~"missing_data|partial|unavailable"}[5m]) > 0`. Prometheus takes a rate between samples of one
series, so a series that starts at 20 and stays there has the rate 0. Any outage that ends before the next scrape is then missed.
Cause: `Service::new` in crates/api/src/service.rs registers only the outcomes `complete` and `overloaded`.
Right: each outcome that an alert reads is there from the start, with 0.
"""
import re
import signal

from harness import Cluster, need, now_ms, promised, run


def scrape(c):
    status, text = c.call("/metrics")
    need(status == 200, f"/metrics got {status}")
    found = re.findall(r'^baton_queries_total\{outcome="(missing_data|partial|unavailable)"\} (\d+)', text.decode(), re.MULTILINE)
    return {outcome: int(count) for outcome, count in found}


def rise_over_failures(c):
    """What `increase` sees of twenty failed queries between two scrapes."""
    before = scrape(c)
    for _ in range(20):
        status, reply = c.sql("SELECT SUM(n) FROM t", cache=False, timeout_ms=5000)
        need(status == 503 and reply["code"] == "missing_data", f"a query got {status} {reply}")
    return sum(count - before[outcome] for outcome, count in scrape(c).items() if outcome in before)


def main():
    with Cluster("--threads", "2", "--memory", "2GiB") as c:
        c.create("t", {"n": "long"})
        c.load("t", [{"__time": now_ms(), "n": 1}])
        for node in c.role("server") + c.role("ingester"):
            c.signal(node, signal.SIGKILL)
        first = rise_over_failures(c)
        need(rise_over_failures(c) > 0, "the control, a second run of failures, was not counted")
        promised(first > 0, "twenty queries got missing_data, but no series of the alert rose from one scrape to the next")


run(main)
