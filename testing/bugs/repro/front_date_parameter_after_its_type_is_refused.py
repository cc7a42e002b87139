#!/usr/bin/env python3
"""`DATE $1` is a syntax error with a date or a string, and `TIMESTAMP $1` with a date. PostgreSQL has no such form, but Baton answered it.

Promise: a query that was answered rightly still is.
Cause: `Expander::parameter` in crates/api/src/postgres/arguments.rs writes `DATE CAST($1 AS DATE)`.
Right: the answer of the control, `TIMESTAMP $1` with a string.
"""
import datetime, psycopg
from harness import *


def main():
    with Cluster("--servers", "1", "--ingesters", "1", "--threads", "2") as c:
        c.create("t", {"n": "long"}, replicas=1)
        c.load("t", [{"__time": f"2024-03-0{n}T12:00:00Z", "n": n} for n in (4, 6)])
        with psycopg.connect("postgresql://anyone@127.0.0.1/druid", autocommit=True) as link:
            text, date = "2024-03-05", datetime.date(2024, 3, 5)
            for check, kind, day in (need, "TIMESTAMP", text), (promised, "DATE", text), (promised, "DATE", date), (promised, "TIMESTAMP", date):
                try:
                    got = link.execute(f"SELECT SUM(n) FROM t WHERE __time >= {kind} %s", [day]).fetchone()[0]
                except psycopg.DatabaseError as error:
                    got = error
                check(got == 6, f"{kind} $1 with {day!r} gives {got}")


run(main)
