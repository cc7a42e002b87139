#!/usr/bin/env python3
"""`INTERVAL '0.333333333333' DAY` adds 07:59:59.999, and a comparison with it is refused.

Promise: README, never silently wrong. PostgreSQL and 0.3.0 add 8 hours.
Cause: `sum_of_fields` in crates/sql/src/rewrite/intervals.rs keeps the nanoseconds by which the decimal falls short of a third.
Right: 8 hours, however the interval is written.
"""
from harness import *


def main():
    with Cluster("--servers", "1", "--ingesters", "1", "--threads", "2") as c:
        c.create("t", {"n": "long"})
        c.load("t", [{"__time": "2024-03-10T00:00:00Z", "n": 1}])
        for third in "INTERVAL '0.333333333333' DAY", "INTERVAL '0.333333333333 days'":
            for test in f"__time + {third} = '2024-03-10 08:00:00'", f"__time + 3 * {third} = '2024-03-11'", f"__time - __time < {third}":
                _, reply = c.sql(f"SELECT {test} FROM t")
                promised(reply.get("rows") == [[True]], f"{test} gives {reply.get('rows', reply)}")


run(main)
