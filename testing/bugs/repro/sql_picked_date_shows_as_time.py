#!/usr/bin/env python3
"""A date that a window or a scalar subquery picks shows as a time, and so in Tokyo's zone as 15:00Z of the day before.

Promise: docs/reference/sql.md, Types: "A date is the same day in any zone", and "A result shows it as a date, also under `MIN` or `MAX`".
Cause: crates/sql/src/nested/dates.rs, `is_date`, follows a column through aggregates, but not through windows or scalar subqueries.
Right: what `MAX(d)` gives.
"""
from harness import *

QUERIES = [
    "SELECT MAX(d) OVER () FROM t",
    "SELECT FIRST_VALUE(d) OVER (ORDER BY __time) FROM t",
    "SELECT LAG(d, 0) OVER (ORDER BY __time) FROM t",
    "SELECT (SELECT MAX(d) FROM t)",
    "SELECT (SELECT MAX(u.d) FROM t u WHERE u.__time = t.__time) FROM t",
    "SELECT MAX((SELECT MIN(d) FROM t)) FROM t",
    "SELECT x FROM t, LATERAL (SELECT t.d AS x) u",
    "SELECT LATEST_BY(d, __time) FROM t",
    "SELECT MAX(CASE WHEN d IS NULL THEN NULL ELSE COALESCE(d, d) END) FROM t",
]


def main():
    with Cluster("--servers", "1", "--ingesters", "1", "--threads", "2") as c:
        c.create("t", {"d": "date"})
        c.load("t", [{"__time": "2024-03-01", "d": "2024-03-05"}])
        for zone in ("Asia/Tokyo", "UTC", "America/New_York"):
            right = c.rows("SELECT MAX(d) FROM t", time_zone=zone)
            need(right == [["2024-03-05"]], f"the control gave {right}")
            for query in QUERIES:
                given = c.rows(query, time_zone=zone)
                promised(given == right, f"in {zone}, {query} gave {given}, not {right}")


run(main)
