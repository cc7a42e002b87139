#!/usr/bin/env python3
"""`__time >= $1 AND day >= $1` is refused with "Conflicting types for id $1", and so is one parameter beside a long and a double.

Promise: docs/reference/compatibility.md: "A parameter without a type gets that of its first use, as in PostgreSQL."
Cause: `infer` in crates/sql/src/typing/parameters.rs calls `get_parameter_types`, which fails unless all uses have the same Arrow type.
psycopg sends one parameter for a name that is used twice, and a string without a type.
Right: the first use decides, and the query is answered.
"""
import datetime

from _drivers_kit import ONE_OF_EACH, by_asyncpg
from harness import Cluster, need, promised, run

CASES = [
    ("__time >= $1 AND day >= {}", datetime.datetime(2026, 1, 1, tzinfo=datetime.UTC)),
    ("n > $1 OR price > {}", 1),
]


def main():
    with Cluster(*ONE_OF_EACH) as c:
        c.create("t", {"n": "long", "price": "double", "day": "date"})
        c.load("t", [{"__time": "2026-01-02", "n": 3, "price": 2.5, "day": "2026-01-02"}])
        for condition, value in CASES:
            query = f"SELECT n FROM t WHERE {condition}"
            need(by_asyncpg(query.format("$2"), value, value) == [(3,)], f"with two parameters, {query} failed")
            rows = by_asyncpg(query.format("$1"), value)
            promised(rows == [(3,)], f"{query.format('$1')} gave {rows}")


run(main)
