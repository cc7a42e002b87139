#!/usr/bin/env python3
"""`COALESCE(JSON_VALUE(j, '$.id'), id) * n` is a double even of whole numbers, so it silently rounds a long beyond 2^53.

Promise: README, never silently wrong. docs/reference/arrays-and-json.md: after `COALESCE`, "arithmetic with a long reads it as a long".
Cause: sql/src/conversions.rs reads such a factor as a double, to keep a fraction. It came with the fix of
sql_json_number_still_loses_its_fraction.py.
Right: all digits, as with `RETURNING BIGINT` and as before that fix, or a refusal.
"""
from harness import *

ID, SECONDS = 2**53 + 1, 1709251200
CASES = [  # The value, and the right answer.
    ("COALESCE(JSON_VALUE(j, '$.id'{}), id) * n", ID),
    ("COALESCE(JSON_VALUE(j, '$.seconds'{}), 0) * 1000000000 + n", SECONDS * 10**9 + 1),
    ("COALESCE(JSON_VALUE(j, '$.seconds'{}), 0) * 1000 * 1000000 + n", SECONDS * 10**9 + 1),
    ("id + (n * COALESCE(JSON_VALUE(j, '$.none'{}), 2))", ID + 2),
    ("-(COALESCE(JSON_VALUE(j, '$.none'{}), 2) * n) + id", ID - 2),
    ("id % (CASE WHEN n > 0 THEN JSON_VALUE(j, '$.seconds'{}) END * n)", ID % SECONDS),
]


def main():
    with Cluster("--servers", "1", "--ingesters", "1", "--threads", "2") as c:
        c.create("t", {"id": "long", "n": "long", "j": "json"})
        c.load("t", [{"__time": "2024-03-01", "id": ID, "n": 1, "j": {"seconds": SECONDS}}])
        for value, right in CASES:
            need(c.rows(f"SELECT {value.format(' RETURNING BIGINT')} FROM t") == [[right]], "a control is wrong")
            status, reply = c.sql(query := f"SELECT {value.format('')} FROM t")
            need(status in (200, 400), f"{query} got {status} {reply}")
            promised(status == 400 or reply["rows"] == [[right]], f"{query} gave {reply.get('rows')}, not {right}")


run(main)
