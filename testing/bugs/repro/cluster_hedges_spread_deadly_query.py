#!/usr/bin/env python3
"""A slow piece is hedged to every server, so a query that kills its node after a moment takes all servers down, and not two.

Promise: docs/guides/failures.md: "If two nodes in a row die while they run the same piece of a query, the broker does not give that
piece to a third". Here the script plays the query's part: it kills each server that has worked on the one piece for 0.3 s.

Cause, as seen from outside: while the first server works, the piece also goes to the second holder, and then to the servers that
would read it through. All four are busy with it before the first has died.

Right: at most two servers die, and other queries are answered.
"""
import concurrent.futures
from _cluster import *

ROWS = 50_000
QUERY = "SELECT COUNT(*) FROM t WHERE REGEXP_REPLACE(s, '(0|1)(0|1)(0|1)', '$3$2$1') = REGEXP_REPLACE(s, '(0|1)(0|1)', '$2$1')"


def cpu_seconds(node):
    user, system = open(f"/proc/{node['pid']}/stat").read().rsplit(")", 1)[1].split()[11:13]
    return (int(user) + int(system)) / os.sysconf("SC_CLK_TCK")


def main():
    with Cluster(*SMALL, "--servers", "4", "--compaction", "false") as c, concurrent.futures.ThreadPoolExecutor(1) as pool:
        c.create("t", {"s": "string"}, tuning="off")
        c.load("t", [{"__time": now_ms() // DAY * DAY + n, "s": f"{n * 7919:0400b}"} for n in range(ROWS)])
        need(until(lambda: status(c)["settled"]) and c.rows("SELECT COUNT(*) FROM sys.segments") == [[1]], "the rows are not one segment")
        used, killed = {server["name"]: cpu_seconds(server) for server in c.role("server")}, []
        asked = pool.submit(c.sql, QUERY, timeout_ms=40_000)
        while not asked.done():
            for server in c.role("server"):
                if server["pid"] and cpu_seconds(server) > used[server["name"]] + 0.3:
                    c.signal(server, signal.SIGKILL), killed.append(server["name"])
            time.sleep(0.01)
        need(killed, f"the query was too quick: {asked.result()}")
        promised(len(killed) <= 2, f"the query took down {killed}")
        promised(until(lambda: c.sql("SELECT MAX(LENGTH(s)) FROM t")[1].get("rows") == [[400]], 15), "other queries fail afterwards")


run(main)
