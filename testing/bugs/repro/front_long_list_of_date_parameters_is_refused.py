#!/usr/bin/env python3
"""`d IN ($1, …, $5000)` is refused for too many terms if the parameters are dates. With 3,660 it takes seconds.

Promise: a query that was answered rightly still is.
Cause: `Expander::parameter` in crates/api/src/postgres/arguments.rs writes a cast around each, so the list is no longer one of plain values.
Right: the answer of the control, which sends the same days as one array.
"""
import datetime, psycopg
from harness import *

DAYS = [datetime.date(2011, 1, 1) + datetime.timedelta(n) for n in range(5000)]


def main():
    with Cluster("--servers", "1", "--ingesters", "1", "--threads", "2") as c:
        c.create("t", {"d": "date"}, replicas=1)
        c.load("t", [{"__time": "2024-12-01T12:00:00Z", "d": day} for day in ("2010-03-05", "2024-03-05")])
        with psycopg.connect("postgresql://anyone@127.0.0.1/druid", autocommit=True) as link:
            for check, test, parameters in (need, "= ANY(%s)", [DAYS]), (promised, f"IN ({', '.join(['%s'] * len(DAYS))})", DAYS):
                try:
                    got = link.execute(f"SELECT COUNT(*) FROM t WHERE d {test}", parameters).fetchone()[0]
                except psycopg.DatabaseError as error:
                    got = error
                check(got == 1, f"d {test[:12]} with {len(DAYS)} dates gives {got}")


run(main)
