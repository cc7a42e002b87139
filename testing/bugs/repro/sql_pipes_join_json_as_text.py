#!/usr/bin/env python3
"""`j || '{"b": 2}'` gives the two texts end to end, where PostgreSQL merges the objects.

Promise: docs/reference/arrays-and-json.md: PostgreSQL's operators of JSON are refused.
Cause: `||` became CONCAT for any operands.
Right: the merged object, or a refusal.
"""
from _sql import *


def main():
    with Cluster("--servers", "1", "--ingesters", "1") as c:
        c.create("t", {"j": "json"})
        c.load("t", [{"__time": START, "j": {"a": 1}}])
        control(c, "SELECT 'is ' || j, j::text || '{}' FROM t", [['is {"a":1}', '{"a":1}{}']])
        for other in ("""'{"b": 2}'""", """'{"b": 2}'::jsonb"""):
            right_or_refused(c, f"SELECT j || {other} FROM t", [[{"a": 1, "b": 2}]])
        right_or_refused(c, "SELECT j || j FROM t", [[{"a": 1}]])
        right_or_refused(c, "SELECT COUNT(*) FROM t WHERE JSON_VALUE(? || j, '$[0]') = '7'", [[1]], parameters=["[7]"])


run(main)
