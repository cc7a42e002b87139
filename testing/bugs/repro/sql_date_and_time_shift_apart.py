#!/usr/bin/env python3
"""Across a change of the clocks, equal midnights differ after the same days are added, if one comes from a date and the other from a time.

Promise: README, never silently wrong. In New York, `DATE_TRUNC('month', d) + INTERVAL '20' DAY` misses the same sum on `__time`. And a difference
of times that passes through a subquery or a function counts as days if it is a multiple of 24 hours.
Cause: crates/sql/src/day_counts.rs adds a date's days by the calendar, while a time's have 24 hours. It came with the fix of
sql_days_added_to_a_date_miss_the_day.
Right: the answers in UTC, or refusals.
"""
from _sql import *

QUERIES = [
    "SELECT COUNT(*) FROM t WHERE DATE_TRUNC('month', d) + INTERVAL '20' DAY = DATE_TRUNC('month', __time) + INTERVAL '20' DAY",
    "SELECT COUNT(*) FROM (SELECT *, __time - d AS gap FROM t) v WHERE d + gap = __time",
]


def main():
    with Cluster("--servers", "1", "--ingesters", "1", "--threads", "2") as c:
        c.create("t", {"d": "date"}, replicas=1)
        c.load("t", [{"__time": "2024-03-11T05:00:00Z", "d": "2024-03-10"}])
        for query in QUERIES:
            control(c, query, [[1]])
            right_or_refused(c, query, [[1]], time_zone="America/New_York")


run(main)
