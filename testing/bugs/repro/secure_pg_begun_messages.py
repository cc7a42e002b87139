#!/usr/bin/env python3
"""PostgreSQL messages that stall after 17 KB hold all of a broker's memory for requests, so everybody's queries are refused.

Promise: SECURITY.md, "A hostile request"; docs/reference/sql.md, "An eighth of the 20% is reserved for requests under 256 KiB".
The user needs no right, and can repeat it every 20 s.

Cause: once 16 KiB of a message have come, api/src/postgres/link.rs (`make_room`) reserves memory for all that it announces.

Right: messages that are still arriving leave memory for queries, and for another user's long message.
"""
from _secure import *


def main():
    with Cluster("--memory", "1GiB", "--threads", "2", token=ADMIN) as cluster:
        cluster.create("t", {"s": "string"})
        cluster.load("t", [{"__time": now_ms() - DAY, "s": f"value {n}"} for n in range(5000)])
        query = "SELECT s, COUNT(*) FROM t GROUP BY s"
        other, token = pg_connect(user(cluster, "reader", "t", ["read"])), cluster.call("/v1/users", {"name": "nobody"})[1]["token"]
        lengths = [8 << 20] * 5 + [1 << 20] * 8 + [64 << 10] * 130 + [18 << 10] * 10
        links = [pg_connect(token) for _ in lengths]
        need(cluster.sql(query)[0] == 200, "the query fails beside the same connections while they are idle")
        for link, length in zip(links, lengths):
            link.sendall(b"Q" + struct.pack(">I", length) + b" " * 17_000)
            time.sleep(0.01)
        time.sleep(1)
        status = cluster.sql(query, cache=False)[0]
        promised(status == 200, f"beside {len(links)} stalled messages of a user without rights, the admin's query gets {status}")
        pg_send(other, b"Q", query.encode() + b" " * 50_000 + b"\0")
        errors = [body for kind, body in pg_read(other) if kind == b"E"]
        promised(not errors, f"another user's long message gets {errors}")


run(main)
