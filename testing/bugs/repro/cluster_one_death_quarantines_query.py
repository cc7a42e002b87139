#!/usr/bin/env python3
"""A query is quarantined as if two nodes had died of it, when one server dies while it works on a summary and on the files below it.

Promise: docs/guides/failures.md, a query is refused "If two nodes in a row die while they run the same piece". Only one dies here.
Cause: a slow summary is hedged with the files below it, which the same server may hold. `exposed` in broker/src/gather/exposure.rs
counted requests, and not nodes.
Right: the query is not quarantined.
"""
import concurrent.futures
from _life import *

VALUES = 5_000
QUERY = "SELECT COUNT(*) FROM t WHERE REGEXP_REPLACE(REPEAT(s, 500), '(0|1)(0|1)(0|1)', '$3$2$1') = s"


def cpu_seconds(node):
    user, system = open(f"/proc/{node['pid']}/stat").read().rsplit(")", 1)[1].split()[11:13]
    return (int(user) + int(system)) / os.sysconf("SC_CLK_TCK")


def main():
    with Cluster(*QUICK, "--servers", "1") as c, concurrent.futures.ThreadPoolExecutor(1) as pool:
        c.create("t", {"s": "string"}, tuning="off", replicas=1, summaries=[{"by": ["s"], "aggregates": ["COUNT(*)"]}])
        c.load("t", [{"__time": TODAY - 3 * DAY + n, "s": f"{n % VALUES:020b}"} for n in range(40 * VALUES)])
        need(until(lambda: len(origins(c)) > 1, 90) and settled(c, seconds=90), "no summary was made")
        need("summary" in str(c.rows(f"EXPLAIN {QUERY}")), "the query does not read the summary")
        (server,) = c.role("server")
        used, asked = cpu_seconds(server), pool.submit(c.sql, QUERY, timeout_ms=40_000)
        until(lambda: asked.done() or cpu_seconds(server) > used + 1.5, 40, 0.01)
        c.signal(server, signal.SIGKILL)
        promised("two nodes in a row" not in str(asked.result()), f"one server died, and the query got {asked.result()}")


run(main)
