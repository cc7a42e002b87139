#!/usr/bin/env python3
"""A query that groups by a whole JSON value is no longer estimated.

Promise: docs/reference/estimates.md, a count by groups can be estimated.
Cause: crates/sql/src/typing/nested/equality.rs groups by an equality key and shows the `MIN` of the values, and no `MIN` is estimated.
Right: an estimate, as for the control, which groups by the value's text. `1` and `1.0` are one group in it, also if it takes several scans.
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
        c.create("u", {"ext": "json", "user": "long"}, replicas=1, tuning="off")
        c.load("u", [{"__time": n, "ext": {"k": [1, 1.0, 2.0, 2.0][n % 4]}, "user": n} for n in range(400_000)])
        for values in "COUNT(*)", "COUNT(*), APPROX_COUNT_DISTINCT(\"user\"), AVG(\"user\")":
            for rest in "", "ORDER BY 2 DESC LIMIT 5", "ORDER BY 1":
                query = f"SELECT ext, {values} FROM u GROUP BY 1 {rest}"
                reply = c.sql(query, estimate=True, estimate_rows=100_000)[1]
                promised(reply.get("exact") is False, f"{query} got {reply}")
                promised(sorted(repr(row[0]["k"]) for row in reply["rows"]) in (["1", "2.0"], ["1.0", "2.0"]), f"{query} gave {reply['rows']}")
                promised(all(150_000 < it < 250_000 for row in reply["rows"] for it in row[1:]), f"{query} gave {reply['rows']}")


run(main)
