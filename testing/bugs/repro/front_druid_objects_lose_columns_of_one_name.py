#!/usr/bin/env python3
"""On Druid's route, `SELECT * FROM orders JOIN users ...` shows the user's `id` and `__time` as the order's, since its objects have those keys twice.

Promise: A6 and Q9 of PROMISES.md. docs/reference/compatibility.md lists no such difference: Druid names the second column of a star `id0`.
Cause: crates/api/src/encode.rs, `rows_with_strings`, and `write_header` of http/druid.rs write each column's name as a key, also if it repeats. `object` is
the default format and the one that pydruid and Superset read, and every JSON parser keeps one of the values. `baton export` refuses such a result.
Right: distinct keys, with the first column under its own name, or a refusal.
"""
from _sql import *


def main():
    with Cluster("--servers", "1", "--ingesters", "1") as c:
        shop(c)

        def ask_druid(columns, **fields):
            query = f"SELECT {columns} FROM orders o JOIN users u ON o.user_id = u.id WHERE o.cost = 10"
            status, reply = c.call("/druid/v2/sql", {"query": query, **fields})
            need(status in (200, 400, 501), f"{query} got {status} {reply}")
            return reply[0] if status == 200 and isinstance(reply, list) else reply if status == 200 else None

        need(ask_druid("o.id, u.id AS user") == {"id": 1, "user": 3}, "columns with names of their own do not work")
        for columns, width in [("*", 7), ("o.*, u.*", 7)]:
            need(len(ask_druid(columns, resultFormat="array")) == width, "the format `array` lacks a column")
            for shape in ("object", "objectLines"):
                row = ask_druid(columns, resultFormat=shape)
                promised(row is None or (len(row) == width and row["id"] == 1), f"SELECT {columns} of order 1, by user 3, gives the {shape} {row}")


run(main)
