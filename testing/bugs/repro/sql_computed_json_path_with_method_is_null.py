#!/usr/bin/env python3
"""A JSON path that a query computes gives null if it has a method or an operator. One that is written out is refused.

Promise: README, never silently wrong. docs/reference/arrays-and-json.md: paths have no wildcards, filters, methods or operators.
Cause: crates/sql/src/nested/syntax.rs checks only literals, and the parser of paths takes the rest for a member's name.
Right: a refusal, unless the value has a member of that name.
"""
from _sql import *


def main():
    with Cluster("--servers", "1", "--ingesters", "1", "--threads", "2") as c:
        c.create("t", {"j": "json", "p": "string"})
        c.load("t", [{"__time": START, "j": {"a": [5, 6], "b - c": 3}, "p": "$.a.size()"}, {"__time": START, "p": "$.a.size()"}])
        control(c, "SELECT JSON_VALUE(j, '$.a' || '[1]'), JSON_VALUE(j, LEFT(p, 3) || '[0]') FROM t", [["6", "5"], [None, None]])
        for path in ["'$.a' || '.size()'", "p", "COALESCE(p, '$')", "(SELECT MAX(p) FROM t)"]:
            for function in ["JSON_VALUE", "JSON_QUERY", "JSON_QUERY_ARRAY", "JSON_KEYS"]:
                status, reply = c.sql(f"SELECT {function}(j, {path}) FROM t")
                promised(status == 400, f"{function}(j, {path}) gave {reply.get('rows')}")
        right(c, "SELECT JSON_VALUE(j, x) FROM t CROSS JOIN UNNEST(JSON_PATHS(j)) AS u(x)", [[None], ["3"]])
        right(c, "SELECT JSON_VALUE(j, p) FROM t WHERE j IS NULL", [[None]])


run(main)
