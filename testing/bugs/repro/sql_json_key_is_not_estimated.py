#!/usr/bin/env python3
"""A query that groups by a whole JSON value is no longer estimated.

Promise: docs/reference/estimates.md, a count by groups can be estimated.
Cause: crates/sql/src/nested/equality.rs groups by an equality key and shows the `MIN` of the values, and no `MIN` is estimated.
Right: an estimate, as for the control, which groups by the value's text.
"""
from harness import *


def main():
    with Cluster("--servers", "1", "--threads", "2") as c:
        c.create("t", {"ext": "json"}, replicas=1, tuning="off")
        c.load("t", [{"__time": n, "ext": {"k": 1}} for n in range(400_000)])
        ask = lambda key: c.sql(f"SELECT {key}, COUNT(*) FROM t GROUP BY 1", estimate=True, estimate_rows=100_000)[1]
        need(until(lambda: ask("TO_JSON_STRING(ext)").get("exact") is False, 30), "the control is not estimated")
        reply = ask("ext")
        promised("rows" in reply, f"an estimate by a JSON value got {reply}")


run(main)
