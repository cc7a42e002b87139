#!/usr/bin/env python3
"""`name ~ '^[[:alnum:]_]{3,30}$'` fails with "the regular expression is too large" as soon as one row has a character beyond ASCII.

Promise: UP1 and docs/reference/sql.md: PostgreSQL's patterns work, and a query of the last release goes on working.
Cause: `with_unicode_classes` in crates/sql/src/rewrite/patterns.rs gives such a row the pattern with Unicode's classes, although it
knows that this one does not compile.
Right: the query is answered. The added row matches under neither meaning of the class, so 0.4.0 and PostgreSQL agree.
"""
from _drivers_kit import ONE_OF_EACH
from _sql import control, right
from harness import Cluster, run

QUERY = "SELECT name FROM t WHERE name ~ '^[[:alnum:]_]{3,30}$'"


def main():
    with Cluster(*ONE_OF_EACH) as c:
        c.create("t", {"name": "string"})
        c.load("t", [{"__time": "2026-01-01", "name": name} for name in ["anna7", "Jose Luis"]])
        control(c, QUERY, [["anna7"]])
        c.load("t", [{"__time": "2026-01-01", "name": "José Luis"}])
        right(c, QUERY, [["anna7"]])
        c.load("t", [{"__time": "2026-01-01", "name": name} for name in ["München", "Київ", "東京都", "é", "a€b"]])
        right(c, QUERY, [["anna7"], ["München"], ["Київ"], ["東京都"]])
        right(c, "SELECT name FROM t WHERE name ~ '^[[:upper:]][[:lower:]]{1,200}$'", [["München"], ["Київ"]])


run(main)
