#!/usr/bin/env python3
"""With `"max_lag_ms": 0`, an export or an asynchronous query of a healthy table is refused at once if an event is not yet saved.

The changelog says: "To wait for an append, send `"max_lag_ms": 0`". /v1/sql waits for it, and so should the other routes that take the field.
"""
from harness import *


def main():
    with Cluster("--threads", "2") as cluster:
        cluster.create("t", {})
        for path in ["/v1/sql", "/v1/export", "/v1/queries"] * 3:
            cluster.append("t", [{"__time": now_ms()}])
            status, reply = cluster.call(path, {"query": "SELECT COUNT(*) FROM t", "max_lag_ms": 0})
            if status == 202:
                status, reply = until(lambda result=f"{path}/{reply['id']}/result": (got := cluster.call(result))[0] not in (202, 409) and got)
            is_answered = status == 200 and "may lack events" not in str(reply)
            (need if path == "/v1/sql" else promised)(is_answered, f"{path} got {status} {reply}")
        cluster.create("u", {})
        for count in range(1, 4):
            cluster.append("t", [{"__time": now_ms()}])
            cluster.append("u", [{"__time": now_ms()}])
            _, reply = cluster.call("/v1/queries", {"query": "SELECT (SELECT COUNT(*) FROM t), COUNT(*) FROM u", "max_lag_ms": 0})
            _, reply = until(lambda result=f"/v1/queries/{reply['id']}/result": (got := cluster.call(result))[0] not in (202, 409) and got)
            promised(reply.get("rows") == [[9 + count, count]], f"a query of two tables got {reply}")



run(main)
