#!/usr/bin/env python3
"""`INTERVAL '1.5 weeks 2 days'` and `'1.0 years 2.0 months'`, which 0.4.0 and PostgreSQL read, are refused for a repeated unit.

Promise: UP1 and docs/reference/sql.md: intervals are read as in PostgreSQL, and a query of the last release goes on working.
Cause: `in_words` in crates/sql/src/typing/intervals.rs rewrites the text to `10.5 days 2 days`, and Arrow's parser takes each unit once.
Right: the parts are added.
"""
from harness import Cluster, need, promised, run


def main():
    with Cluster("--threads", "2", "--memory", "1GiB") as c:
        def after(text):
            status, reply = c.sql(f"SELECT TIMESTAMP '2024-01-01 00:00:00' + INTERVAL '{text}'")
            return reply["rows"] if status == 200 else reply

        for text, whole in [("1.5 weeks 2 days", "1 week 5 days 12 hours"), ("1.0 years 2.0 months", "1 year 2 months")]:
            need(isinstance(after(whole), list), f"the control {whole} got {after(whole)}")
            promised(after(text) == after(whole), f"{text} got {after(text)}")


run(main)
