#!/usr/bin/env python3
"""`s = ANY('{a,b}'::text::text[])` matches no row, though it does without the first cast.

Promise: docs/reference/arrays-and-json.md, `'{a,b}'` is an array "with a cast such as `::text[]`"; README, never silently wrong.
Cause: under the first cast the string was no literal any more, and so counted as an array of one.
Right: the answers without the first cast.
"""
from _sql import *

LISTS = ["'{DE,FR}'::text::text[]", "CAST(CAST('{DE,FR}' AS VARCHAR) AS VARCHAR ARRAY)", "('{DE,FR}'::varchar::text)::text[]", "('{DE,FR}')::text[]"]


def main():
    with Cluster("--servers", "1", "--ingesters", "1", "--threads", "2") as c:
        shop(c)
        control(c, "SELECT COUNT(*) FROM users WHERE country = ANY('{DE,FR}'::text[])", [[3]])
        for countries in LISTS:
            right(c, f"SELECT COUNT(*) FROM users WHERE country = ANY({countries})", [[3]])
        right(c, "SELECT COUNT(*) FROM users WHERE id <> ALL('{1,2}'::text::bigint[])", [[2]])
        for countries, count in ("{DE,FR}", 3), ("US", 1):
            right(c, "SELECT COUNT(*) FROM users WHERE country = ANY(?::text::text[])", [[count]], parameters=[countries])


run(main)
