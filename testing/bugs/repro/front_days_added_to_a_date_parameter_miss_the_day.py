#!/usr/bin/env python3
"""In a zone with summer time, a parameter of the type date plus or minus whole days is not that day. Nor is a date that TIME_FLOOR or CEIL rounded.

Promise: docs/reference/sql.md, "A date is the same day in any zone" (Q14); README, never silently wrong. A driver declares the parameter's type,
and PostgreSQL needs no cast. The same queries are right with a literal, and with DATE_TRUNC.
Cause: a parameter that is declared as a date reaches the planner as a time, so crates/sql/src/day_counts.rs passes it by. `moved_days` there knows
only DATE_TRUNC and the buckets as ways to round.
Right: the answers in UTC.
"""
import datetime, psycopg
from harness import *

FIRST, LAST = datetime.date(2024, 3, 5), datetime.date(2024, 3, 12)
CASES = [
    ("COUNT(*) FROM t WHERE d = %s - INTERVAL '7 days'", [LAST], 1),
    ("COUNT(*) FROM t WHERE d >= %s + INTERVAL '7 days'", [FIRST], 1),
    ("COUNT(*) FROM t WHERE d + INTERVAL '7 days' = %s + INTERVAL '7 days'", [FIRST], 1),
    ("MAX(TIMESTAMPDIFF(DAY, d, %s)) FROM t", [LAST], 7),
    ("COUNT(*) FROM t WHERE TIME_BUCKET('1 month', d) = TIME_BUCKET('1 month', %s)", [LAST], 2),
    ("COUNT(*) FROM t WHERE d = TIME_FLOOR(d, 'P1M') + INTERVAL '11 days'", None, 1),
    ("COUNT(*) FROM t WHERE d = CEIL(d TO MONTH) - INTERVAL '27 days'", None, 1),
    ("COUNT(*) FROM t WHERE d = TIME_CEIL(d, 'P1M') - INTERVAL '27 days'", None, 1),
    ("COUNT(*) FROM t WHERE d = TIME_FLOOR(d, 'P1Y', %s) + INTERVAL '7 days'", [FIRST], 1),
    ("COUNT(*) FROM t WHERE d - %s = INTERVAL '7 days'", [FIRST], 1),
    ("COUNT(*) FROM t WHERE d = TIMESTAMPADD(WEEK, 1, %t)", [FIRST], 1),
    ("COUNT(*) FROM t WHERE d = ANY(ARRAY[%b + INTERVAL '7 days'])", [FIRST], 1),
    ("COUNT(*) FROM t WHERE d = COALESCE(%s, %s) + %s", [None, FIRST, datetime.timedelta(7)], 1),
    ("COUNT(*) FROM t WHERE d::text = %s::text", [FIRST], 1),
    ("COUNT(*) FROM t WHERE __time >= %s AND d BETWEEN %s AND %s::date", [FIRST, FIRST, LAST], 2),
    ("EXTRACT(DAY FROM %s + INTERVAL '7 days')", [FIRST], 12),
]


def main():
    with Cluster("--servers", "1", "--ingesters", "1", "--threads", "2") as c:
        c.create("t", {"d": "date"}, replicas=1)
        c.load("t", [{"__time": "2024-12-01T12:00:00Z", "d": str(day)} for day in (FIRST, LAST)])
        with psycopg.connect("postgresql://anyone@127.0.0.1/druid", autocommit=True) as link:

            def ask(zone, query, parameters):
                link.execute(f"SET TIME ZONE '{zone}'")
                try:
                    return link.execute("SELECT " + query, parameters).fetchone()[0]
                except (psycopg.ProgrammingError, psycopg.NotSupportedError, psycopg.DataError) as error:
                    return str(error)

            for query, parameters, right in CASES:
                for zone in "UTC", "America/New_York":
                    got = ask(zone, query, parameters)
                    promised(got == right, f"in {zone}, {query} with {parameters} gives {got}, not {right}")


run(main)
