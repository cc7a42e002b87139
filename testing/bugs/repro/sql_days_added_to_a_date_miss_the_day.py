#!/usr/bin/env python3
"""In a zone with summer time, a date plus or minus whole days is not that day, so rows of a date column are missed.

Promise: docs/reference/sql.md, "A date is the same day in any zone" (Q14); README, never silently wrong. The queries here read only dates, and
their answers change with the zone, which the JDBC driver sets unasked. `d + 7` is refused, so an interval is how days are added.
`d >= DATE '2024-11-08' - INTERVAL '7' DAY` leaves out its first day, `b.d = a.d + INTERVAL '7' DAY` finds nobody, and there are 6 days from 5 to
12 March. The reference says that a day counts as 24 hours, but a date has no hours.
Cause: a date is planned as midnight in the query's zone, and days are then added to it, and counted, as 86,400,000 ms. Only months follow the zone.
Right: the answers in UTC, which PostgreSQL and DuckDB give in every zone, or refusals.
"""
import datetime
from harness import *

CASES = [
    ("COUNT(*) FROM t WHERE d >= DATE '2024-11-08' - INTERVAL '7' DAY", 2),
    ("COUNT(*) FROM t WHERE d = DATE '2024-03-12' - INTERVAL '7' DAY", 1),
    ("COUNT(*) FROM t a JOIN t b ON b.person = a.person AND b.d = a.d + INTERVAL '7' DAY", 2),
    ("CAST(CAST(d + INTERVAL '30' DAY AS DATE) AS VARCHAR) FROM t WHERE d = '2024-11-01'", "2024-12-01"),
    ("TIMESTAMPDIFF(DAY, MIN(d), MAX(d)) FROM t WHERE person = 1", 7),
    ("EXTRACT(EPOCH FROM MAX(d) - MIN(d)) / 86400 FROM t WHERE person = 1", 7),
    ("MAX(k) FROM (SELECT COUNT(*) OVER (ORDER BY d RANGE INTERVAL '7' DAY PRECEDING) AS k FROM t WHERE person = 2) w", 2),
]
# Each must give for every day of two years what it gives in UTC. Sao Paulo's clocks skipped midnight on 4 November 2018.
DAYS = [
    "d + INTERVAL '7' DAY", "INTERVAL '1 day' + d", "d - INTERVAL '2 weeks'", "d + INTERVAL '1' MONTH - INTERVAL '1' DAY",
    "d + n * INTERVAL '1' DAY", "d - INTERVAL n DAY", "TIMESTAMPADD(DAY, n, d)", "TIMESTAMPADD(WEEK, -1, d) + INTERVAL '1' DAY",
    "DATE_TRUNC('week', d) + INTERVAL '6' DAY", "DATE_TRUNC('month', d) + INTERVAL '20' DAY", "d + (d - DATE '2018-01-01')",
    "d + CASE WHEN n > 1 THEN INTERVAL '3' DAY ELSE INTERVAL '1' MONTH END", "COALESCE(d, '2018-01-01') + INTERVAL '1' DAY",
    "LAG(d) OVER (ORDER BY d) + INTERVAL '1' DAY", "(SELECT MIN(d) + INTERVAL '200' DAY FROM days) + INTERVAL '150' DAY",
    "later + INTERVAL '30' DAY", "TIME_BUCKET('1 month', d) + INTERVAL '20' DAY", "DATE_BIN(INTERVAL '7 days', d, '2018-01-01') + INTERVAL '6' DAY",
]
NUMBERS = [
    "TIMESTAMPDIFF(DAY, DATE '2018-01-01', d)", "TIMESTAMPDIFF(WEEK, '2018-01-01', d)", "TIMESTAMPDIFF(DAY, d, later)", "EXTRACT(EPOCH FROM later - d)",
    "COUNT(*) OVER (ORDER BY d RANGE INTERVAL '6' DAY PRECEDING), COUNT(*) OVER (ORDER BY d), COUNT(*) OVER (ORDER BY d RANGE INTERVAL '1' MONTH PRECEDING)",
]


def main():
    with Cluster("--servers", "1", "--ingesters", "1", "--threads", "2") as c:
        c.create("t", {"person": "long", "d": "date"}, replicas=1)
        visits = [(1, "2024-03-05"), (1, "2024-03-12"), (2, "2024-11-01"), (2, "2024-11-08")]
        c.load("t", [{"__time": "2024-12-01T12:00:00Z", "person": person, "d": day} for person, day in visits])
        for query, right in CASES:
            for zone in "UTC", "Asia/Tokyo":
                need(c.rows("SELECT " + query, time_zone=zone) == [[right]], f"the control of {query} in {zone} is wrong")
            status, reply = c.sql("SELECT " + query, time_zone="America/New_York")
            need(status in (200, 400), f"{query} got {status} {reply}")
            promised(status == 400 or reply["rows"] == [[right]], f"in New York, {query} gives {reply.get('rows')}, not {right}")
        c.create("days", {"d": "date", "n": "long"}, replicas=1)
        days = [str(datetime.date(2018, 1, 1) + datetime.timedelta(n)) for n in range(730)]
        c.load("days", [{"__time": "2024-12-01T12:00:00Z", "d": day, "n": n % 5} for n, day in enumerate(days)])
        rows = "(SELECT d, n, d + INTERVAL '30' DAY AS later FROM days) v"
        for value in NUMBERS + [f"CAST(CAST({it} AS DATE) AS VARCHAR), {it} = CAST({it} AS DATE)" for it in DAYS]:
            query = f"SELECT d, {value} FROM {rows} ORDER BY d"
            wanted = c.rows(query)
            for zone in "America/New_York", "Europe/Berlin", "America/Sao_Paulo":
                reply = c.sql(query, time_zone=zone)[1]
                promised("rows" in reply, f"in {zone}, {query} got {reply}")
                promised(reply["rows"] == wanted, f"in {zone}, {query} differs: {[it for it in zip(reply['rows'], wanted) if it[0] != it[1]][:2]}")
        # A time's days go by the calendar too, and its hours do not.
        query = "SELECT EXTRACT(HOUR FROM d::timestamp + INTERVAL '7' DAY), EXTRACT(HOUR FROM d::timestamp + INTERVAL '168' HOUR) FROM t WHERE d = '2024-03-05'"
        promised(c.rows(query, time_zone="America/New_York") == [[0, 1]], f"{query} does not tell days from hours")


run(main)
