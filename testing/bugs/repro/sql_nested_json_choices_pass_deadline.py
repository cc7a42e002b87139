#!/usr/bin/env python3
"""Nested levels of `COALESCE(JSON_VALUE(..), ..) + 1.0` make a short query of one row pass its deadline.

Promise: docs/reference/sql.md, by which such a query is valid. 0.3.0 has the bug too.
Cause: not looked for.
Right: the answer, as in the control with three levels, or a refusal as too complex.
"""
from _sql import *


def query(levels):
    value = "JSON_VALUE(j, '$.k')"
    for _ in range(levels):
        value = f"COALESCE({value}, JSON_VALUE(j, '$.k')) + 1.0"
    return f"SELECT {value} FROM t"


def main():
    with Cluster("--servers", "1", "--ingesters", "1", "--threads", "2") as c:
        c.create("t", {"j": "json"})
        c.load("t", [{"__time": START, "j": {"k": 2}}])
        control(c, query(3), [[5.0]])
        status, reply = c.sql(query(12), timeout_ms=5000)
        promised(status == 400 or reply.get("rows") == [[14.0]], f"twelve levels got {status} {str(reply)[:80]}")


run(main)
