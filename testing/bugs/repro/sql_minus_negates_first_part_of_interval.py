#!/usr/bin/env python3
"""A minus before an interval negates only its first part: `t + -INTERVAL '36' HOUR` goes back 12 hours, and `-$1` with a timedelta keeps its sign.

Promise: README, never silently wrong; docs/reference/sql.md: an interval may be `'1 2:30' DAY TO MINUTE` or `'90 minutes'`, and
parameters "mean what that literal means".
Cause: DataFusion negates an interval literal by putting `-` before its text, which then counts for the first field alone.
crates/sql/src/rewrite/intervals.rs, `rewrite_intervals`, writes 36 hours as `1 days 43200000 milliseconds`, and leaves the minus to it.
crates/api/src/postgres/arguments.rs, `Reader::interval`, writes each binary parameter as `0 months 0 days N microseconds`, so there
only the zero is negated. `n * INTERVAL '90'`, without a unit, is also read otherwise than the interval alone: as months and not seconds
(`take_multiple`, through `Length::in_words`).
Right: `t + -i` is `t - i`, and `1 * i` is `i`, or they are refused. It needs psycopg.
"""
import datetime
from harness import *


def main():
    import psycopg

    with Cluster("--servers", "1", "--ingesters", "1", "--threads", "2", "--pg-port", "5432") as c:
        c.create("t", {"n": "long"})
        c.load("t", [{"__time": "2024-03-10T00:00:00Z", "n": 1}])
        connection = psycopg.connect("host=127.0.0.1 user=anyone dbname=druid", autocommit=True)

        def value(expression, *parameters):
            try:
                return str(connection.execute(f"SELECT {expression} FROM t", parameters).fetchone()[0])
            except psycopg.Error:
                return None

        need(value("__time + -INTERVAL '1' HOUR") == value("__time - INTERVAL '1' HOUR") == "2024-03-09 23:00:00+00:00", "one hour is wrong")
        for interval, *parameters in [("INTERVAL '36' HOUR",), ("INTERVAL '2 hours 30 minutes'",), ("INTERVAL '1 2:30' DAY TO MINUTE",), ("%s", datetime.timedelta(days=7))]:
            right, given = need(value(f"__time - {interval}", *parameters), f"{interval} is refused"), value(f"__time + -{interval}", *parameters)
            promised(given in (None, right), f"2024-03-10 + -{interval} {parameters or ''} is {given}, not {right}")
        alone, once = value("__time + INTERVAL '90'"), value("__time + n * INTERVAL '90'")
        promised(None in (alone, once) or alone == once, f"2024-03-10 + INTERVAL '90' is {alone}, but with 1 * before the interval {once}")


run(main)
