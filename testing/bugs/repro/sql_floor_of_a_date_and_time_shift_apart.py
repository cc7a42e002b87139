#!/usr/bin/env python3
"""Across a change of the clocks, equal weeks of a date and a time differ after seven days are added to each. So do a date parameter and its midnight.

Promise: README, never silently wrong. It is sql_date_and_time_shift_apart, in forms that were right before.
Cause: `moved_days` in crates/sql/src/day_counts.rs now keeps a date under TIME_FLOOR a date, and a date parameter is one too.
Right: the answers in UTC.
"""
import datetime, psycopg
from harness import *

CASES = [
    ("TIME_FLOOR(d, 'P1W') + INTERVAL '7 days' = TIME_FLOOR(__time, 'P1W') + INTERVAL '7 days'", None),
    ("DATE_TRUNC('day', __time) + INTERVAL '7 days' = %s + INTERVAL '7 days'", [datetime.date(2024, 3, 5)]),
]


def main():
    with Cluster("--servers", "1", "--ingesters", "1", "--threads", "2") as c:
        c.create("t", {"d": "date"}, replicas=1)
        c.load("t", [{"__time": "2024-03-05T12:00:00Z", "d": "2024-03-05"}])
        with psycopg.connect("postgresql://anyone@127.0.0.1/druid", autocommit=True) as link:
            for check, zone in (need, "UTC"), (promised, "America/New_York"):
                link.execute(f"SET TIME ZONE '{zone}'")
                for condition, parameters in CASES:
                    got = link.execute(f"SELECT COUNT(*) FROM t WHERE {condition}", parameters).fetchone()[0]
                    check(got == 1, f"in {zone}, {condition} finds {got} rows")


run(main)
