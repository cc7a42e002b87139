#!/usr/bin/env python3
"""A user with a row filter is told how many hidden events have been appended.

Promise: nothing in such a user's reply depends on a hidden row. SECURITY.md admits the exception.

Cause: `as_of.offsets` are those of a log that all tenants share.

Right: two tables that differ only in hidden rows give the same offsets.
"""
from _secure import *


def main():
    with Cluster(token=ADMIN) as cluster:
        told = []
        for table, hidden in [("one", 1), ("other", 2)]:
            cluster.create(table, {"tenant": "string"})
            cluster.load(table, [{"__time": now_ms(), "tenant": "acme"}])
            cluster.append(table, [{"__time": now_ms(), "tenant": "rival"}] * hidden)
            need(until(lambda: cluster.rows(f"SELECT COUNT(*) FROM {table}") == [[1 + hidden]]), "the events did not show")
            status, reply = cluster.sql(f"SELECT COUNT(*) FROM {table}", user(cluster, table, table, ["read"], "tenant = 'acme'"))
            need(status == 200, f"the user got {reply}")
            told.append(reply["as_of"]["offsets"].get(table))
        promised(told[0] == told[1], f"by what is hidden, the offsets are {told[0]} or {told[1]}")


run(main)
