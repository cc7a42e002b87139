#!/usr/bin/env python3
"""A summary of 0.3.0 keeps an answer that was wrong there, also for the raw days of a query that reaches rolled-up ones.

Promise: an answer is right, or an error. docs/guides/roll-up.md admits the exception.
Cause: such a scan takes the summary's stored expressions for all of its window (crates/sql/src/earlier.rs). 0.3.0 wrote a date with a time of day.
Right: the raw day counts in both queries, or the wider one fails.
"""
from _upgrade import *

CONDITION = "CAST(day AS VARCHAR) = '2024-01-31'"


def main():
    with OldCluster(V0_3, *QUICK) as c:
        c.create("t", {"n": "long", "day": "date"}, keep={"raw": "30d"}, summaries=[{"by": ["CAST(day AS VARCHAR)"], "aggregates": ["COUNT(*)"]}])
        c.load("t", [{"__time": TODAY - age * DAY, "n": age, "day": "2024-01-31"} for age in (2, 99)])
        need(until(lambda: c.sql("SELECT n FROM t")[1].get("code") == "rows_gone", 60), "the day was not rolled up")
        c.upgrade()
        need(c.rows(f"SELECT COUNT(*) FROM t WHERE {CONDITION} AND __time > NOW() - INTERVAL '9' DAY") == [[1]], "the raw day alone does not count")
        status, reply = c.sql(f"SELECT COUNT(*) FROM t WHERE {CONDITION}")
        promised(status != 200 or reply["rows"] == [[2]], f"both days together count {reply.get('rows')}, and the raw one alone 1")


run(main)
