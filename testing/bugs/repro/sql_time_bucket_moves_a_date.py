#!/usr/bin/env python3
"""Outside UTC, TIME_BUCKET and DATE_BIN put a date in the wrong bucket or give it the wrong label, so monthly and weekly totals are wrong.

Promise: docs/reference/sql.md, "A date is the same day in any zone" (Q14), and these two functions "ignore the zone". In Tokyo, 1 July counts for June and
a Monday for the week before. In New York, the bucket of July is the date 30 June.
Cause: a date is planned as midnight in the query's zone, and `stride_grain` in crates/sql/src/functions/time.rs then cuts that instant in UTC.
Right: the answers in UTC, or refusals.
"""
from harness import *

CASES = [
    ("TIME_BUCKET('1 month', d)", [["2024-06-01", 1], ["2024-07-01", 110]]),
    ("TIME_BUCKET(INTERVAL '7 days', d)", [["2024-06-24", 1], ["2024-07-01", 110]]),
    ("TIME_BUCKET('1 day', d)", [["2024-06-30", 1], ["2024-07-01", 10], ["2024-07-02", 100]]),
    ("DATE_BIN(INTERVAL '7 days', d, DATE '2024-01-01')", [["2024-06-24", 1], ["2024-07-01", 110]]),
]


def main():
    with Cluster("--servers", "1", "--ingesters", "1", "--threads", "2") as c:
        c.create("t", {"d": "date", "n": "long"}, replicas=1)
        c.load("t", [{"__time": "2024-08-01T12:00:00Z", "d": d, "n": n} for d, n in [("2024-06-30", 1), ("2024-07-01", 10), ("2024-07-02", 100)]])
        totals = lambda bucket: f"SELECT CAST(CAST({bucket} AS DATE) AS VARCHAR), SUM(n) FROM t GROUP BY 1 ORDER BY 1"
        for zone in "Asia/Tokyo", "Europe/Berlin", "America/New_York":
            need(c.rows(totals("DATE_TRUNC('month', d)"), time_zone=zone) == CASES[0][1], f"DATE_TRUNC is wrong in {zone}")
            for bucket, right in CASES:
                need(c.rows(totals(bucket)) == right, f"{bucket} is wrong in UTC")
                status, reply = c.sql(totals(bucket), time_zone=zone)
                need(status in (200, 400), f"{bucket} got {status} {reply}")
                promised(status == 400 or reply["rows"] == right, f"in {zone}, the totals by {bucket} are {reply.get('rows')}, not {right}")


run(main)
