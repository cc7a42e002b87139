#!/usr/bin/env python3
"""A `--` comment runs on past a carriage return, so the next line's condition is dropped: a query counts, and a deletion deletes, other rows.

Promise: Q9 and D1 of PROMISES.md. In Druid and in PostgreSQL a lone CR ends a line and its comment, and compatibility.md lists no such difference.
Cause: the tokenizer ends a comment only at LF, for the dialect of crates/sql/src/parse/grammar.rs. So does `Tokens::next` in crates/api/src/postgres/tokens.rs.
Right: a CR ends the comment, or the text is refused.
"""
import psycopg
from _sql import *


def main():
    with Cluster("--servers", "1", "--ingesters", "1") as c:
        shop(c)
        query = "SELECT COUNT(*) FROM orders -- only the dear ones{}WHERE cost > 30"
        for line_end in ("\n", "\r\n"):
            control(c, query.format(line_end), [[2]])
        right_or_refused(c, query.format("\r"), [[2]])
        with psycopg.connect("postgresql://anyone@127.0.0.1/druid", autocommit=True) as link:
            try:
                counted = link.execute(query.format("\r")).fetchone()[0]
                promised(counted == 2, f"over PostgreSQL's protocol it counts {counted}, not 2")
            except psycopg.DatabaseError:
                pass

        c.cli("table", "delete", "users", "--where", "country = 'DE' -- one of them\nAND id = 1", "--yes")
        control(c, "SELECT id FROM users", [[2], [3], [4]])
        done = c.cli("table", "delete", "orders", "--where", "user_id = 3 -- one order of hers\rAND id = 1", "--yes", check=False)
        left = sorted(row[0] for row in c.rows("SELECT id FROM orders"))
        promised(left == ([1, 2, 3, 4, 5] if done.returncode else [2, 3, 4, 5]), f"deleting order 1 of five left {left}")


run(main)
