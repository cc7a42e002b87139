#!/usr/bin/env python3
"""The text of a date still ends in 00:00:00, so a join of it with strings of days, `LIKE '%-31'` or a key built with `||` silently matches no row.

Promise: Q9 of PROMISES.md, and README, never silently wrong. A result shows that column as `2024-01-31`, as PostgreSQL and Druid write its text.
Cause: in a query a date is a time. crates/sql/src/days.rs refused only a comparison of the cast itself with a day that is spelled out.
Right: that day's row.
"""
from _sql import *

CONDITIONS = [
    "{} = s", "{} LIKE '%-31'", "{} IN (SELECT s FROM t)", "RIGHT({}, 2) = '31'", "REPLACE({}, '-', '') = '20240131'", "'d=' || {} = 'd=2024-01-31'",
    "CASE {} WHEN '2024-01-31' THEN TRUE END", "COALESCE({}, '') = '2024-01-31'", "{} = ANY(ARRAY['2024-01-31'])",
]
QUERIES = [
    *[f"SELECT COUNT(*) FROM t WHERE {it}" for it in CONDITIONS],
    "SELECT COUNT(*) FROM t JOIN (SELECT s AS name FROM t) u ON {} = u.name",
    "SELECT COUNT(*) FROM (SELECT {} AS name FROM t) WHERE name = '2024-01-31'",
]
DATES = [
    "day", "DATE '2024-01-31'", "s::date", "TRY_CAST(s AS DATE)", "DATE(day + INTERVAL '1' HOUR)", "TO_DATE(s, 'YYYY-MM-DD')", "COALESCE(day, '2024-01-01')",
    "COALESCE(NULL, day, CURRENT_DATE)", "CASE WHEN s = '' THEN NULL ELSE day END", "(SELECT MAX(day) FROM t)", "MAX(day) OVER ()", "NULLIF(day, '2020-01-01')",
]
TIMES = ["day::timestamp", "day + INTERVAL '0' DAY", "DATE_TRUNC('day', day)", "DATE_TRUNC('day', '2024-01-31 10:00')", "COALESCE(day, __time)"]
GIVE_THE_DAY = [
    "SELECT MAX(day)::text FROM t",
    "SELECT day::text FROM t WHERE s <> 'none' GROUP BY day",
    "SELECT day::text FROM t GROUP BY day::text ORDER BY day::text DESC LIMIT 1",
    "SELECT day::text FROM t GROUP BY ROLLUP (day::text) HAVING MIN(s) = MAX(s) AND MIN(s) <> 'none'",
    "SELECT STRING_AGG(day::text, ',') FROM t WHERE s <> 'none'",
    "SELECT MAX(d::text) FROM (SELECT day AS d FROM t UNION ALL SELECT NULL UNION ALL SELECT DATE '2020-01-01')",
    "SELECT d::text FROM (VALUES (DATE '2024-01-31')) v(d)",
    "SELECT s FROM t WHERE EXISTS (SELECT 1 FROM t u WHERE u.s = t.day::text)",
    "SELECT u.s FROM t JOIN t u ON COALESCE(t.day, u.day)::text = u.s",
    "SELECT s FROM t WHERE s IN (SELECT day::text FROM t)",
]


def main():
    with Cluster("--servers", "1", "--ingesters", "1", "--threads", "2") as c:
        c.create("t", {"day": "date", "s": "string"})
        c.load("t", [{"__time": START, "day": "2024-01-31", "s": "2024-01-31"}, {"__time": START, "day": "2024-01-30", "s": "none"}])
        for query in QUERIES:
            control(c, query.format("day::varchar(10)"), [[1]])
            right(c, query.format("day::text"), [[1]])
        right_or_refused(c, "SELECT COUNT(*) FROM t WHERE day LIKE '%-31'", [[1]])
        day, midnight = "2024-01-31", "2024-01-31 00:00:00"
        for zone in "UTC", "America/New_York", "Asia/Tokyo":
            for value in DATES:
                right(c, f"SELECT ({value})::text, CONCAT({value}, '') FROM t WHERE s <> 'none'", [[day, day]], time_zone=zone)
            for value in TIMES:
                right(c, f"SELECT ({value})::text FROM t WHERE s <> 'none'", [[midnight]], time_zone=zone)
            for query in GIVE_THE_DAY:
                right(c, query, [[day]], time_zone=zone)
        right(c, "SELECT STRING_AGG(day, ',') FROM t WHERE s <> 'none'", [["1706659200000"]])
        right(c, "SELECT LENGTH(CURRENT_DATE::text)", [[10]])
        reply = c.call("/druid/v2/sql", {"query": "SELECT CAST(CAST(MAX(__time) AS DATE) AS VARCHAR) AS d FROM t"})[1]
        promised(reply == [{"d": "2023-11-14"}], f"Druid's route gave {reply}")


run(main)
