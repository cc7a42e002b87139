#!/usr/bin/env python3
"""`d = ANY(ARRAY[DATE $1])` is a syntax error. PostgreSQL has no such form, but Baton answered it.

Promise: a query that was answered rightly still is.
Cause: `Expander::item` in crates/api/src/postgres/arguments.rs does not call `skip_typed_dates`, so it writes `DATE CAST($1 AS DATE)`.
Right: the answer of the control, without the type's name.
"""
import datetime, psycopg
from harness import *


def main():
    with Cluster("--servers", "1", "--ingesters", "1", "--threads", "2") as c:
        c.create("t", {"d": "date"}, replicas=1)
        c.load("t", [{"__time": "2024-12-01T12:00:00Z", "d": day} for day in ("2010-03-05", "2024-03-05")])
        with psycopg.connect("postgresql://anyone@127.0.0.1/druid", autocommit=True) as link:
            for check, item in (need, "%s"), (promised, "DATE %s"):
                try:
                    got = link.execute(f"SELECT COUNT(*) FROM t WHERE d = ANY(ARRAY[{item}])", [datetime.date(2024, 3, 5)]).fetchone()[0]
                except psycopg.DatabaseError as error:
                    got = error
                check(got == 1, f"ARRAY[{item}] gives {got}")


run(main)
