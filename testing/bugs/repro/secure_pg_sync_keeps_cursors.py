#!/usr/bin/env python3
"""PostgreSQL sessions that keep sending `Sync`, a short query or `FETCH 1` hold their cursors' memory for good, so large queries are refused.

Promise: docs/reference/compatibility.md, a session whose results are idle is closed once the broker has to refuse another request.
Cause: api/src/postgres/session/mod.rs took any message for a use of all that the session holds.
Right: after a minute the sessions are closed and the query is answered. A session that does read its cursor stays.
"""
from _secure import *

QUERY = "SELECT s FROM t"
KEEPALIVES = [(b"S", b""), (b"Q", b"SELECT 1\0"), (b"Q", b"FETCH 1 FROM c\0")]


def succeeds(link, kind, body):
    try:
        pg_send(link, kind, body)
        kinds = [kind for kind, _ in pg_read(link)]
    except OSError:
        return False
    return b"Z" in kinds and b"E" not in kinds


def main():
    with Cluster("--memory", "1GiB", "--threads", "2", token=ADMIN) as cluster:
        cluster.create("t", {"s": "string"})
        cluster.load("t", [{"__time": now_ms() - DAY, "s": f"{n:0100}"} for n in range(50_000)])
        token = user(cluster, "reader", "t", ["read"])
        declare = lambda link: succeeds(link, b"Q", f"DECLARE c CURSOR WITH HOLD FOR {QUERY}\0".encode())
        reader, holders = pg_connect(token), []
        need(declare(reader), "the first cursor was refused")
        while declare(link := pg_connect(token)):
            holders.append((link, KEEPALIVES[len(holders) % len(KEEPALIVES)]))
            need(len(holders) < 200, "cursors do not fill the memory")
        need(cluster.sql(QUERY, cache=False)[0] == 429, "the query fits beside the cursors")

        def still_held():
            # The memory that closed sessions have left is taken again, so that requests go on being refused.
            while declare(link := pg_connect(token)):
                fillers.append(link)
            link.close()
            promised(succeeds(reader, b"Q", b"FETCH 300 FROM c\0"), "a session that reads its cursor was closed")
            holders[:] = [(link, message) for link, message in holders if succeeds(link, *message)]
            return len(holders)

        fillers = []
        until(lambda: not still_held(), 100, 1)
        promised(not holders, f"after 100 s, {len(holders)} sessions still hold cursors that they do not read, while others are refused")
        [link.close() for link in fillers]
        promised(until(lambda: cluster.sql(QUERY, cache=False)[0] == 200), "the query is still refused")


run(main)
