#!/usr/bin/env python3
"""A JSON path with a method or a filter gives null, and is not refused.

Also, `JSON_VALUE ... RETURNING TIMESTAMP` and `TRY_CAST(... AS JSON)` fail on a value that does not convert.
Promise: docs/reference/sql.md: "All other syntax is refused by name", and "`TRY_CAST` gives null".
arrays-and-json.md: `JSON_VALUE` "gives null if there is none, or if the value does not convert".
Cause: crates/types/src/json/path.rs takes all up to the next dot for a name. crates/sql/src/nested/syntax.rs makes a `CAST` of both
conversions.
Right: refusals of the paths, and nulls.
"""
from harness import *

PATHS = ["$.a.size()", "$.a ? (@ > 1)", "$.**", "$.n + 1", "$.n.decimal(6, 2)"]
CASES = [  # An expression and its control.
    ("JSON_VALUE(j, '$.s' RETURNING TIMESTAMP)", "NULL"),
    ("JSON_VALUE(j, '$.s' RETURNING DATE)", "NULL"),
    ("TRY_CAST(s AS JSON)", "NULL"),
    ("JSON_VALUE(j, '$[''size()'']')", "'7'"),
]


def main():
    with Cluster("--servers", "1", "--ingesters", "1", "--threads", "2") as c:
        c.create("t", {"j": "json", "s": "string"})
        c.load("t", [{"__time": "2024-03-01", "s": "{", "j": {"a": [1, 2], "n": 1, "s": "soon", "size()": 7}}])
        for path in PATHS:
            for written, parameters in [(f"'{path}'", []), ("?", [path])]:
                query = f"SELECT COUNT(*) FROM t WHERE JSON_VALUE(j, {written}) = 2"
                status, reply = c.sql(query, parameters=parameters)
                need(status in (200, 400), f"{query} got {status} {reply}")
                promised(status == 400, f"{query} with {parameters} gave {reply.get('rows')}, not a refusal")
        for value, control in CASES:
            right, (_, reply) = c.rows(f"SELECT {control} FROM t"), c.sql(f"SELECT {value} FROM t")
            promised(reply.get("rows") == right, f"{value} gave {reply}, not {right}")


run(main)
