#!/usr/bin/env python3
"""A comment inside a comment ends both, so what PostgreSQL takes for the rest of the outer one is run as SQL.

Promise: Q9 of PROMISES.md. compatibility.md lists no such difference from PostgreSQL.
Cause: the tokenizer, and those who split a text into statements, end a comment at the first `*/`, as Druid does.
Right: PostgreSQL's reading or a refusal, where it has one. A lone `/*` in a comment stays harmless, as in Druid.
"""
import psycopg
from _sql import *


def main():
    with Cluster("--servers", "1", "--ingesters", "1") as c:
        shop(c)
        control(c, "SELECT COUNT(*) FROM orders /* é */ /* from /api/* */ WHERE cost > 30 /* end */", [[2]])
        nested = "SELECT COUNT(*)\n/* é */ FROM orders /* not now: /* dear */ WHERE cost > 30 -- */"
        right_or_refused(c, nested, [[5]])
        right_or_refused(c, "SELECT COUNT(*) FROM orders /* a /*/ WHERE cost > 30 -- */ */", [[5]])
        with psycopg.connect("postgresql://anyone@127.0.0.1/druid", autocommit=True) as link:

            def first(text):
                try:
                    return link.execute(text).fetchone()[0]
                except psycopg.DatabaseError:
                    return None

            need(first("SELECT COUNT(*) FROM orders /* from /api/* */ WHERE cost > 30") == 2, "a lone /* in a comment does not work")
            for text, wanted in [(nested, 5), ("/* /* old */ SELECT 1; -- */\nSELECT 2", 2)]:
                promised(first(text) in (wanted, None), f"{text!r} gives {first(text)}, not {wanted}")


run(main)
