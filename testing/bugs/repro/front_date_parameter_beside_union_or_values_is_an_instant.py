#!/usr/bin/env python3
"""A date parameter matches nothing beside dates that came through COALESCE with a literal, a UNION with a null, or VALUES, if the client is in another zone.

Promise: docs/reference/compatibility.md, "A parameter without a type ... Beside a date it is a `date`, of whose text only the day counts"; Q12, Q14.
A report with a total row (`UNION ALL SELECT NULL, ...`) or a calendar of `VALUES` is filtered by `day = $1`. The client is told `timestamptz`, so asyncpg sends
the midnight of its own machine. JDBC's setDate sends `2024-05-12 +00`, which is read as that instant. PostgreSQL says `date`, and finds the row.
Cause: `Walk::columns` in crates/sql/src/inference.rs takes a union's null or string literal for an instant (`agreed`), and has no types for the columns of `Values`.
In `COALESCE` the literal has been cast already, so `unify` takes it for an instant too.
Right: the answer of `$1::date`, or an error. It needs asyncpg and psycopg.
"""
import asyncio, datetime
from harness import *

ZONE = "America/New_York"
SOURCES = [
    "(SELECT d, SUM(n) AS n FROM t GROUP BY d UNION ALL SELECT NULL, SUM(n) FROM t) r",
    "(SELECT DATE(__time) AS d, SUM(n) AS n FROM t GROUP BY 1 UNION ALL SELECT NULL, SUM(n) FROM t) r",
    "(VALUES (DATE '2024-05-11', 11), (DATE '2024-05-12', 12)) AS calendar(d, n)",
    "(SELECT COALESCE(d, '9999-12-31') AS d, n FROM t) r",
]


def main():
    import asyncpg, psycopg

    os.environ["TZ"] = "UTC"
    time.tzset()
    with Cluster("--servers", "1", "--ingesters", "1", "--threads", "2", "--pg-port", "5432") as c:
        c.create("t", {"d": "date", "n": "long"}, replicas=1)
        c.load("t", [{"__time": f"2024-05-{day}T16:00:00Z", "d": f"2024-05-{day}", "n": day} for day in (11, 12)])

        async def by_asyncpg(query):
            connection = await asyncpg.connect("postgresql://anyone@127.0.0.1/druid", server_settings={"TimeZone": ZONE})
            try:
                return await connection.fetchval(query, datetime.date(2024, 5, 12))
            except asyncpg.PostgresError:
                return "refused"
            finally:
                await connection.close()

        def as_jdbc_sends_it(query):
            with psycopg.connect("host=127.0.0.1 user=anyone dbname=druid", options=f"-c TimeZone={ZONE}") as connection:
                try:
                    return connection.execute(query.replace("$1", "%s"), ["2024-05-12 +00"]).fetchone()[0]
                except psycopg.Error:
                    return "refused"

        for driver, ask in ("asyncpg", lambda query: asyncio.run(by_asyncpg(query))), ("JDBC's text", as_jdbc_sends_it):
            need(ask("SELECT SUM(n) FROM t WHERE d = $1") == 12, f"a plain column fails with {driver}")
            for source in SOURCES:
                need(ask(f"SELECT SUM(n) FROM {source} WHERE d = $1::date") == 12, f"the control of {source} fails with {driver}")
                found = ask(f"SELECT SUM(n) FROM {source} WHERE d = $1")
                promised(found in (12, "refused"), f"with {driver}, d = $1 over {source} gives {found}, not 12")


run(main)
