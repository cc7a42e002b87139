#!/usr/bin/env python3
"""PostgreSQL messages that stall directly behind a whole long one hold a broker's memory for requests, so everybody's queries are refused.

Promise: SECURITY.md, "A hostile request"; docs/reference/sql.md, "An eighth of the 20% is reserved for requests under 256 KiB".
The user needs no right.
Cause: api/src/postgres/link.rs (`receive`) keeps a whole message's memory if 16 KiB of the next have come, but gives back its share. The next
then has room enough, and takes no share.
Right: messages that are still arriving leave memory for queries.
"""
from _secure import *


def main():
    with Cluster("--memory", "1GiB", "--threads", "2", token=ADMIN) as cluster:
        cluster.create("t", {"s": "string"})
        cluster.load("t", [{"__time": now_ms() - DAY, "s": f"value {n}"} for n in range(5000)])
        query, token = "SELECT s, COUNT(*) FROM t GROUP BY s", cluster.call("/v1/users", {"name": "nobody"})[1]["token"]
        lengths = [2 << 20] * 30 + [256 << 10] * 20 + [64 << 10] * 130 + [18 << 10] * 10
        links = [pg_connect(token) for _ in lengths]
        need(cluster.sql(query)[0] == 200, "the query fails beside the same connections while they are idle")
        crowded = None
        for link, length in zip(links, lengths):
            if length == crowded:
                continue
            head = b"Q" + struct.pack(">I", length)
            link.settimeout(1)
            try:
                link.sendall(head + b"SELECT 1".ljust(length - 5) + b"\0" + head + b" " * 17_000)
                need(link.recv(1), "the broker hung up")
            except TimeoutError:
                # This one waits for memory, so a smaller size is tried.
                crowded = length
                link.close()
        status = cluster.sql(query, cache=False)[0]
        promised(status == 200, f"beside the stalled messages of a user without rights, the admin's query gets {status}")


run(main)
