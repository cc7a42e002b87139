#!/usr/bin/env python3
"""`NULLIF(t, '2024-03-10 00:00:00.0005')` is null at midnight, although `=` finds the two times different.

Promise: docs/reference/sql.md, a fraction of a "millisecond is dropped, but a comparison with such a literal is still exact".
Cause: crates/sql/src/exact.rs makes the operators and `IN` exact, but not `NULLIF`.
Right: it is null just where `=` is true, whichever argument is the literal.
"""
from harness import *


def main():
    with Cluster("--servers", "1", "--ingesters", "1", "--threads", "2") as c:
        c.create("t", {"n": "long"})
        c.load("t", [{"__time": "2024-03-10T00:00:00Z", "n": 1}])
        for fraction, is_equal in ("000", True), ("0005", False):
            text = f"2024-03-10 00:00:00.{fraction}"
            for time, parameters in (f"'{text}'", []), (f"TIMESTAMP '{text}'", []), ("?", [text]):
                for call in f"NULLIF(__time, {time})", f"NULLIF({time}, __time)":
                    _, reply = c.sql(f"SELECT COUNT({call}) FROM t", parameters=parameters)
                    promised(reply.get("rows") == [[0 if is_equal else 1]], f"{call} of {text} counts {reply.get('rows', reply)}")


run(main)
