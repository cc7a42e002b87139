#!/usr/bin/env python3
"""`tags && s` and `tags @> s` match where the column `s` is null and the array has a null element, though `tags && NULL` matches no row.

Promise: docs/reference/arrays-and-json.md: the operators "treat two null elements as equal". This null is no element. PostgreSQL refuses a scalar there.
Cause: `rewrite_call` in crates/sql/src/nested/syntax.rs knew only a null that is written out. Any other scalar was an array of one, as for Druid's functions.
Right: no such row.
"""
from _sql import *


def main():
    with Cluster("--servers", "1", "--ingesters", "1", "--threads", "2") as c:
        c.create("t", {"tags": "string[]", "s": "string", "list": "string[]"})
        c.load("t", [{"__time": START, "tags": ["a"], "s": "a", "list": ["a"]}, {"__time": START, "tags": ["b", None]}])
        for form in "tags && {}", "tags @> {}", "{} <@ tags":
            count = f"SELECT COUNT(*) FROM t WHERE {form}".format
            control(c, count("list"), [[1]])
            control(c, count("NULL"), [[0]])
            right(c, count("s"), [[1]])
            right(c, count("NULLIF('', '')"), [[0]])
            right(c, count("?"), [[0]], parameters=[None])
        right(c, "SELECT s && tags, NOT tags @> s, ARRAY_CONTAINS(tags, s) FROM t", [[True, False, True], [None, None, True]])


run(main)
