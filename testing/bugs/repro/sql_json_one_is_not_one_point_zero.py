#!/usr/bin/env python3
"""The JSON values 1 and 1.0 are not equal.

Promise: README, never silently wrong. docs/reference/arrays-and-json.md: "JSON values can be tested for equality". They are equal in
PostgreSQL's `jsonb`.
Cause: crates/sql/src/nested/lower.rs compares and groups JSON as its text, in which 1 and 1.0 differ.
Right: the answers of the controls, or refusals.
"""
from harness import *

CASES = [  # The query, its control, and the right answer.
    ("COUNT(*) FROM t WHERE JSON_QUERY(j, '$.a') = '1'", "COUNT(*) FROM t WHERE JSON_VALUE(j, '$.a') = 1", 2),
    ("COUNT(DISTINCT j) FROM t", "COUNT(DISTINCT JSON_VALUE(j, '$.a' RETURNING DOUBLE)) FROM t", 1),
]


def main():
    with Cluster("--servers", "1", "--ingesters", "1", "--threads", "2") as c:
        c.create("t", {"j": "json"})
        c.load("t", [{"__time": "2024-03-01", "j": {"a": a}} for a in (1, 1.0)])
        for query, control, right in CASES:
            need(c.rows("SELECT " + control) == [[right]], f"the control {control} is wrong")
            status, reply = c.sql("SELECT " + query)
            need(status in (200, 400), f"{query} got {status} {reply}")
            promised(status == 400 or reply["rows"] == [[right]], f"SELECT {query} gave {reply.get('rows')}, not {right}")


run(main)
