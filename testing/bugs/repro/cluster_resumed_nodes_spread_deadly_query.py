#!/usr/bin/env python3
"""Servers that were paused take up a piece that others have been given meanwhile, so it can kill more than two.

Promise: docs/guides/failures.md: "If two nodes in a row die while they run the same piece of a query, the broker does not give that
piece to a third". As in cluster_hedges_spread_deadly_query.py, the script kills each server that has worked on the one piece for 0.3 s.
Cause: broker/src/gather/exposure.rs asked further nodes while two were silent, and left the piece with those two as well.
Right: at most two servers die, whenever the paused ones resume. If they are the only servers, they still answer the query.
"""
from _cluster import *

ROWS = 50_000
QUERY = "SELECT COUNT(*) FROM t WHERE REGEXP_REPLACE(s, '(0|1)(0|1)(0|1)', '$3$2$1') = REGEXP_REPLACE(s, '(0|1)(0|1)', '$2$1')"


def cpu_seconds(node):
    user, system = open(f"/proc/{node['pid']}/stat").read().rsplit(")", 1)[1].split()[11:13]
    return (int(user) + int(system)) / os.sysconf("SC_CLK_TCK")


def pause_holders(c):
    c.create("t", {"s": "string"}, tuning="off")
    c.load("t", [{"__time": now_ms() // DAY * DAY + n, "s": f"{n * 7919:0400b}"} for n in range(ROWS)])
    need(until(lambda: status(c)["settled"]) and c.rows("SELECT COUNT(*) FROM sys.segments") == [[1]], "the rows are not one segment")
    holders = [server for server in c.role("server") if node_status(c, server)["segments"]]
    need(len(holders) == 2, f"the segment has {len(holders)} holders")
    for holder in holders:
        c.signal(holder, signal.SIGSTOP)
    return holders


def deadly(deaths_before_resuming):
    with Cluster(*SMALL, "--servers", "4", "--compaction", "false") as c, concurrent.futures.ThreadPoolExecutor(1) as pool:
        paused = pause_holders(c)
        used, killed = {server["name"]: cpu_seconds(server) for server in c.role("server")}, []
        asked = pool.submit(c.sql, QUERY, timeout_ms=40_000)
        while not asked.done():
            for server in c.role("server"):
                worked = cpu_seconds(server) - used[server["name"]] if server["pid"] else 0
                if worked > 0.3:
                    c.signal(server, signal.SIGKILL), killed.append(server["name"])
                while paused and worked > 0.15 and len(killed) >= deaths_before_resuming:
                    c.signal(paused.pop(), signal.SIGCONT)
            time.sleep(0.01)
        need(killed and not paused, f"the query ended too soon: {asked.result()}")
        promised(len(killed) <= 2, f"with two servers that resumed after {deaths_before_resuming} deaths, the query took down {killed}")


def harmless():
    with Cluster(*SMALL, "--servers", "2", "--compaction", "false") as c, concurrent.futures.ThreadPoolExecutor(1) as pool:
        paused = pause_holders(c)
        asked = pool.submit(c.sql, "SELECT MAX(LENGTH(s)) FROM t", timeout_ms=40_000)
        time.sleep(1.5)
        c.signal(paused[0], signal.SIGCONT), c.signal(paused[1], signal.SIGCONT)
        promised(asked.result()[1].get("rows") == [[400]], f"after a short pause of both holders, the query got {asked.result()}")


def main():
    for deaths_before_resuming in range(3):
        deadly(deaths_before_resuming)
    harmless()


run(main)
