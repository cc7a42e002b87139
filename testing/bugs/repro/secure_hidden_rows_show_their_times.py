#!/usr/bin/env python3
"""A user with a row filter is told when the hidden rows are.

Promise: nothing in such a user's reply depends on a hidden row. SECURITY.md admits the exception.

Cause: the catalog knows the time that a file covers, but not whose rows it has. So `missing` and `rows_gone` name the time of all
files that cannot answer.

Right: two tables that differ only in hidden rows give the same `missing`. For the offsets, see secure_offsets_count_hidden_events.
"""
from _secure import *


def main():
    with Cluster("--expiry-undo", "2s", *HASTY, token=ADMIN) as cluster:
        today, told = now_ms() // DAY * DAY, []
        for table, hidden in [("one", 1), ("other", 2)]:
            spec = cluster.create(table, {"tenant": "string", "n": "long"})
            rows = [{"__time": today - 10 * DAY, "tenant": "acme", "n": 1}, {"__time": today - (10 + hidden) * DAY, "tenant": "rival", "n": 1}]
            cluster.load(table, rows)
            cluster.append(table, [{"__time": today, "tenant": "rival"}] * hidden)
            need(cluster.call(f"/v1/tables/{table}?confirm=true", {**spec, "keep": {"raw": "2d"}}, method="PUT")[0] == 200, "an update failed")
            is_ready = lambda: cluster.sql(f"SELECT MAX(n) FROM {table}")[0] == 400 and cluster.rows(f"SELECT COUNT(*) FROM {table}") == [[2 + hidden]]
            need(until(is_ready, 90, 0.5), "the day was not rolled up")
            reply = cluster.sql(f"SELECT MAX(n) FROM {table}", user(cluster, table, table, ["read"], "tenant = 'acme'"), allow_partial=True)[1]
            told.append({"missing": [(it["from"], it["to"]) for it in reply["missing"]]})
        for field in told[0]:
            promised(told[0][field] == told[1][field], f"by what is hidden, `{field}` is {told[0][field]} or {told[1][field]}")


run(main)
