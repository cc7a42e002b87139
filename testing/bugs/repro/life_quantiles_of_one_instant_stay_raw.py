#!/usr/bin/env python3
"""A day whose rows all have one timestamp stays raw if its quantiles outgrow a job, although 0.3.0 rolled it up in the same memory.

Promise: docs/guides/roll-up.md, old days are rolled up. It names the limit, but an upgrade should not take away what a cluster did in its memory.
Cause: the finer sketch of crates/scan/src/sketch/quantiles/mod.rs takes more room, and a job can halve a day only by time, down to a minute.
Right: the day is rolled up, as is the control, whose latencies are whole milliseconds. 0.3.0 passes.
Each host keeps its rows and its median, and so do the rows without a host. The sample keeps its rows. The names in `alike` are too
alike to start a range of keys.
"""
import random
from _life import *

ROWS, HOSTS, START = 600_000, 400, TODAY - 20 * DAY


def main():
    draw = random.Random(1)
    latencies = [draw.lognormvariate(4, 0.2) for _ in range(ROWS)]
    flags = ["--servers", "1", "--ingesters", "1", "--seal-lag", "1s", "--expiry-undo", "2s", "--threads", "2", "--memory", "1GiB", "--job-memory", "16MiB"]
    with Cluster(*flags) as c:
        for table, digits, prefix, judge in ("whole", 0, "h", need), ("fractions", 3, "h", promised), ("alike", 3, "h" * 256, promised):
            host = lambda n: f"{prefix}{n % HOSTS}" if n % HOSTS else None
            summaries = [{"by": ["host"], "aggregates": ["APPROX_QUANTILE(latency)"]}]
            c.create(table, {"host": "string", "latency": "double"}, chunk="1d", tuning="off", keep={"raw": "2d", "sample": 64}, summaries=summaries)
            lines = "".join(f"{START},{host(n) or ''},{latency:.{digits}f}\n" for n, latency in enumerate(latencies))
            c.cli("load", table, c.file("rows.csv", "__time,host,latency\n" + lines))
            sample = lambda: c.rows(f"SELECT host, COUNT(*), MAX(latency) FROM {table} WHERE __draw >= 6 GROUP BY 1 ORDER BY 1")
            sampled = sample()
            is_rolled_up = lambda: origins(c, table) == {"rollup"}
            need(until(lambda: is_rolled_up() or "outgrows" in str(status(c, table)["problem"]), 90, 0.5), f"{table} was neither rolled up nor given up")
            judge(is_rolled_up(), f"{table} was not rolled up: {status(c, table)['problem']}")
            promised(c.rows(f"SELECT COUNT(*) FROM {table}") == [[ROWS]], f"{table} has other rows than it should")
            promised(sample() == sampled, f"the sample of {table} has changed")
            of_host = lambda n: sorted(round(latency, digits) for latency in latencies[n::HOSTS])
            expected = {host(n): [ROWS // HOSTS, of_host(n)[ROWS // HOSTS // 2 - 1]] for n in range(HOSTS)}
            found = {name: rest for name, *rest in c.rows(f"SELECT host, COUNT(*), APPROX_QUANTILE(latency, 0.5) FROM {table} GROUP BY 1")}
            promised(found == expected, f"the hosts of {table} have other rows or medians than they should")


run(main)
