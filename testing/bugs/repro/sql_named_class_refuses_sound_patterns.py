#!/usr/bin/env python3
"""Patterns such as `^[[:alnum:]]{1,32}$`, which 0.4.0 and PostgreSQL answer, are refused as too large.

So is `[[:alnum:]-_]`, as an invalid range, which 0.4.0 took as well.
Promise: UP1 and docs/reference/sql.md: PostgreSQL's patterns work, and a query of the last release goes on working.
Cause: `with_unicode_classes` in crates/sql/src/rewrite/patterns.rs writes Unicode's classes, whose automata are hundreds of times larger,
and the limit on a pattern's size is as before. It writes them without brackets, so a hyphen after one begins a range.
Right: the queries are answered.
"""
from harness import Cluster, need, promised, run


def main():
    with Cluster("--threads", "2", "--memory", "1GiB") as c:
        c.create("t", {"name": "string"})
        c.load("t", [{"__time": "2024-01-01T00:00:00Z", "name": name} for name in ["anna7", "\t"]])
        need(c.rows("SELECT name FROM t WHERE name ~ '^[a-zA-Z0-9]{1,255}$'") == [["anna7"]], "the control has other rows")
        for pattern in ["^[[:alnum:]]{1,32}$", "^[[:alpha:]][[:alnum:]_]{2,63}$", "^[[:print:]]{1,255}$", "^[[:alnum:]-_]+$"]:
            status, reply = c.sql(f"SELECT name FROM t WHERE name ~ '{pattern}'")
            promised(status == 200 and reply["rows"] == [["anna7"]], f"{pattern} got {status} {reply}")


run(main)
