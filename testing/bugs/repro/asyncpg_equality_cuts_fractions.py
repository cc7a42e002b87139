#!/usr/bin/env python3
"""With asyncpg, `n = $1` with 1.5 matches the row whose n is 1, as it does with PostgreSQL.

Promise: docs/reference/sql.md, parameters "may stand wherever a literal may", and `n = 1.5` matches nothing.
Cause: the parameter is described as `int8`, and asyncpg drops the fraction before it sends the value. As a `numeric` it would
refuse NumPy's integers, which ids often are. journal/bugs/asyncpg_cuts_fractions.md has what was tried.
Right: no rows, or a refusal. It needs asyncpg.
"""
import asyncio
from harness import *


def main():
    import asyncpg

    async def fetch(value):
        connection = await asyncpg.connect(host="127.0.0.1", user="anyone", database="druid")
        try:
            return [row[0] for row in await connection.fetch("SELECT n FROM t WHERE n = $1", value)]
        except asyncpg.PostgresError:
            return None

    with Cluster("--servers", "1", "--ingesters", "1", "--pg-port", "5432") as c:
        c.create("t", {"n": "long"})
        c.load("t", [{"__time": now_ms(), "n": 1}])
        need(asyncio.run(fetch(1)) == [1], "a whole parameter does not work")
        rows = asyncio.run(fetch(1.5))
        promised(not rows, f"n = $1 with 1.5 gave {rows}")


run(main)
