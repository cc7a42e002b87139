#!/usr/bin/env python3
"""`JSON_VALUE(j, '$.at' RETURNING TIMESTAMP)` is null for a time in milliseconds, even one that `JSON_OBJECT` wrote, so a count silently misses it.

Promise: docs/reference/arrays-and-json.md, null only "if there is none, or if the value does not convert"; docs/reference/sql.md, "A time casts
to and from `BIGINT` as milliseconds"; README, never silently wrong.
Cause: `rewrite_call` in sql/src/nested/syntax.rs plans a `TRY_CAST` of the value's text, and digits are no time. Before the fix of
sql_json_path_with_method_is_null.py, that was an error.
Right: the time, or a refusal.
"""
from harness import *


def main():
    with Cluster("--servers", "1", "--ingesters", "1", "--threads", "2") as c:
        c.create("t", {"j": "json"})
        c.load("t", [{"__time": "2024-03-01", "j": {"text": "2024-03-01T00:00:00Z", "millis": 1709251200000}}])
        query = "SELECT COUNT(*) FROM t WHERE JSON_VALUE({} RETURNING TIMESTAMP) = __time".format
        need(c.rows(query("j, '$.text'")) == [[1]], "the control is wrong")
        for value in "j, '$.millis'", "JSON_OBJECT(KEY 'at' VALUE __time), '$.at'":
            status, reply = c.sql(query(value))
            promised(status == 400 or reply["rows"] == [[1]], f"{query(value)} gave {reply.get('rows')}")


run(main)
