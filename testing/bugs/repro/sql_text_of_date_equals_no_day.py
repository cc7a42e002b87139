#!/usr/bin/env python3
"""`day::text = '2024-01-31'` matches no row of a column of dates, and a deletion with `<>` deletes that day too.

Promise: Q9 and D1 of PROMISES.md. A result shows that column as `2024-01-31`.
Cause: in a query a date is a time, whose text is `2024-01-31 00:00:00`.
Right: that day's rows, or a refusal.
"""
from _sql import *


def main():
    with Cluster("--servers", "1", "--ingesters", "1") as c:
        c.create("t", {"day": "date"})
        c.load("t", [{"__time": START, "day": f"2024-01-{day}"} for day in (30, 31)])
        count = "SELECT COUNT(*) FROM t WHERE {}".format
        for condition in ("day = '2024-01-31'", "day::text >= '2024-01-31'", "day::varchar(10) = '2024-01-31'", "day::timestamp::text = '2024-01-31 00:00:00'"):
            control(c, count(condition), [[1]])
        control(c, count("__time::text > '2023-11-14'"), [[2]])
        for test in ("= '2024-01-31'", "<> '2024-01-31'", "IN ('2024-01-31')", "<= '2024-01-30'", "LIKE '2024-01-31'", "BETWEEN '2024-01-01' AND '2024-01-30'"):
            right_or_refused(c, count(f"day::text {test}"), [[1]])
        right_or_refused(c, count("? = CAST(day AS VARCHAR)"), [[1]], parameters=["2024-01-31"])
        right_or_refused(c, count("__time::date::text = '2023-11-14'"), [[2]])
        right_or_refused(c, "SELECT last::text = '2024-01-31' FROM (SELECT MAX(day) AS last FROM t)", [[True]])
        c.cli("table", "delete", "t", "--where", "day::text <> '2024-01-31'", "--yes", check=False)
        promised(["2024-01-31"] in c.rows("SELECT day FROM t"), "deleting the other days deleted that one too")


run(main)
