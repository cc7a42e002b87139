#!/usr/bin/env python3
"""asyncpg cannot send a number or a time for `CASE ... ELSE $1 END`, `CASE n WHEN $1` or `$1 BETWEEN a AND b`, which are described as text.

Promise: docs/reference/compatibility.md: "A parameter without a type gets that of its first use, as in PostgreSQL."
Cause: crates/sql/src/typing/parameters.rs infers no type at these places.
Right: the parameter has the type of the values beside it.
"""
import datetime

from _drivers_kit import ONE_OF_EACH, by_asyncpg
from harness import Cluster, need, promised, run

CASES = [
    ("SUM(CASE WHEN n > 5 THEN n ELSE $1 END)", "bigint", 1),
    ("SUM(CASE n WHEN $1 THEN 1 END)", "bigint", 3),
    ("COUNT(*) FILTER (WHERE $1 IN (n, n + 1))", "bigint", 3),
    ("COUNT(*) FILTER (WHERE $1 BETWEEN __time AND ended)", "timestamptz", datetime.datetime(2026, 1, 2, tzinfo=datetime.UTC)),
]


def main():
    with Cluster(*ONE_OF_EACH) as c:
        c.create("t", {"n": "long", "ended": "timestamp"})
        c.load("t", [{"__time": "2026-01-01", "n": 3, "ended": "2026-01-03"}])
        for term, kind, value in CASES:
            query = f"SELECT {term} FROM t"
            need(by_asyncpg(query.replace("$1", f"$1::{kind}"), value) == [(1,)], f"with a cast, {query} failed")
            rows = by_asyncpg(query, value)
            promised(rows == [(1,)], f"{query} gave {rows}")


run(main)
