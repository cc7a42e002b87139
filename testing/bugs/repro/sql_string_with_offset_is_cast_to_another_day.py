#!/usr/bin/env python3
"""`CAST(s AS DATE)` of a column that holds '2024-02-29 +00' is 28 February in New York, though the same cast of the same string as a literal is the 29th.

Promise: README, never silently wrong. PostgreSQL gives the day that is written.
Cause: crates/sql/src/days.rs looked only at literals. Any other string was read as an instant, which the cast rounds down in the query's zone.
Right: the day that is written.
"""
from _sql import *

CONDITIONS = [
    "s::date = day", "TRY_CAST(s AS DATE) = DATE '2024-02-29'", "DATE(s)::text = '2024-02-29'", "s = day", "day IN (s, '2020-01-01')", "day BETWEEN s AND s",
    "CASE day WHEN s THEN TRUE END", "s IN (SELECT day FROM t)", "day NOT IN (SELECT '2024-03-01 +09')",
    "JSON_VALUE(JSON_OBJECT(KEY 'd' VALUE s), '$.d' RETURNING DATE) = day",
]


def main():
    with Cluster("--servers", "1", "--ingesters", "1", "--threads", "2") as c:
        c.create("t", {"n": "long", "s": "string", "day": "date"})
        cases = [("2024-02-29", "America/New_York"), ("2024-02-29 +00", "America/New_York"), ("2024-02-29T00:00:00Z", "America/New_York"), ("2024-02-29T00:00:00+01:00", "UTC")]
        c.load("t", [{"__time": START, "n": n, "s": text, "day": "2024-02-29"} for n, (text, _) in enumerate(cases)])
        for n, (text, zone) in enumerate(cases):
            count = f"SELECT COUNT(*) FROM t WHERE n = {n} AND CAST({{}} AS DATE) = day".format
            control(c, count(f"'{text}'"), [[1]], time_zone=zone)
            for string in "s", f"(SELECT '{text}')":
                (right if n else control)(c, count(string), [[1]], time_zone=zone)
        # Nor is a literal read as a day if it meets the date by way of a subquery.
        for days in "SELECT '{}'", "VALUES ('{}')":
            count = f"SELECT COUNT(*) FROM t WHERE n = 0 AND day IN ({days})".format
            control(c, count("2024-02-29"), [[1]], time_zone="America/New_York")
            right(c, count("2024-02-29 +00"), [[1]], time_zone="America/New_York")
        for zone in "UTC", "America/New_York", "Asia/Tokyo":
            for condition in CONDITIONS:
                right(c, f"SELECT COUNT(*) FROM t WHERE {condition}", [[len(cases)]], time_zone=zone)
            for text in "2024-02-29 01:00:00+00", "2024-02-29T23:00:00-08:00":
                for string, parameters in (f"'{text}'", []), ("?", [text]), (f"LEFT(s, 0) || '{text}'", []):
                    right(c, f"SELECT COUNT(*) FROM t WHERE day = CAST({string} AS DATE)", [[len(cases)]], time_zone=zone, parameters=parameters)
        # For an instant, and on Druid's route, the offset still counts.
        right(c, "SELECT s::timestamp::date::text, DATE_TRUNC('day', s::timestamp) = day, TRY_CAST(s || 'x' AS DATE) FROM t WHERE n = 3", [["2024-02-28", False, None]])
        reply = c.call("/druid/v2/sql", {"query": "SELECT CAST(s AS DATE) AS d FROM t WHERE n = 3"})[1]
        promised(reply == [{"d": "2024-02-28T00:00:00.000Z"}], f"Druid's route gave {reply}")


run(main)
