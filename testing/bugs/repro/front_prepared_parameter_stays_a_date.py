#!/usr/bin/env python3
"""After a column is widened from date to timestamp, open connections of asyncpg and psycopg cut `at >= $1` to midnight, and count other rows than new ones.

Promise: docs/reference/sql.md: parameters "mean what that literal means" (Q12); docs/reference/compatibility.md: a parameter without a type is a
`date` only "beside a date", and each statement sees the newest data (Q10).
Cause: crates/api/src/postgres/session/mod.rs, `bind`, keeps the parameter types that were inferred when the statement was first described,
and portal.rs, `require_described_columns`, checks only the result's types. A count has the same type as before, so nothing makes the
driver prepare again. asyncpg keeps each statement by default, and psycopg after five runs, for as long as a pooled connection lives.
Right: the count of a new connection, or an error such as `cached plan must not change result type`. It needs asyncpg and psycopg.
"""
import asyncio, datetime
from harness import *

QUERY, NOON = "SELECT COUNT(*) FROM t WHERE at >= $1", datetime.datetime(2024, 3, 2, 12, tzinfo=datetime.timezone.utc)
ADDRESS = "postgresql://anyone@127.0.0.1/druid"


async def check(c):
    import asyncpg, psycopg

    async def connect():
        return await asyncpg.connect(ADDRESS), psycopg.connect(ADDRESS, autocommit=True, cursor_factory=psycopg.RawCursor)

    async def counts(first, second):
        found = {}
        try:
            found["asyncpg"] = await first.fetchval(QUERY, NOON)
            found["psycopg"] = second.execute(QUERY, [NOON.isoformat()]).fetchone()[0]
        except (asyncpg.PostgresError, psycopg.Error):
            pass
        return found

    table = c.create("t", {"at": "date"})
    c.load("t", [{"__time": now_ms(), "at": "2024-03-01"}])
    pooled = await connect()
    for _ in range(10):
        need(await counts(*pooled) == {"asyncpg": 0, "psycopg": 0}, "the count is wrong before the change")
    table["columns"][1]["type"] = "timestamp"
    need(c.call("/v1/tables/t?confirm=true", table, method="PUT")[0] == 200, "the column was not widened")
    c.load("t", [{"__time": now_ms(), "at": f"2024-03-02T{hour:02}:00:00Z"} for hour in range(24)])
    need(await counts(*await connect()) == {"asyncpg": 12, "psycopg": 12}, "a new connection does not count 12")
    for driver, count in (await counts(*pooled)).items():
        promised(count == 12, f"an open connection of {driver} counts {count} rows from noon on, and a new one 12")


def main():
    with Cluster("--servers", "1", "--ingesters", "1", "--threads", "2", "--pg-port", "5432") as c:
        asyncio.run(check(c))


run(main)
