#!/usr/bin/env python3
"""In an outer join's `ON`, a correlated total does not guard a cast in a later one.

Promise: docs/reference/sql.md, "In `WHERE`, `HAVING` and `ON`, a condition guards those after it". It does not except this form.
Cause: crates/sql/src/optimizer/guards.rs. A guard with a subquery becomes a column only above a single input, or for an inner join.
Right: the answer of TRY_CAST.
"""
from _sql import *

QUERY = (
    "SELECT z, k FROM (VALUES (6)) w(z) LEFT JOIN t ON z = m AND (SELECT COUNT(*) FROM u WHERE j = k AND n = 7) = 0"
    " AND (SELECT SUM(CAST(v AS BIGINT)) FROM u WHERE j = k) = 6"
)


def main():
    with Cluster("--servers", "1", "--ingesters", "1", "--threads", "2") as c:
        c.create("t", {"k": "string", "m": "long"})
        c.create("u", {"j": "string", "v": "string", "n": "long"})
        c.load("t", [{"__time": START, "k": k, "m": 6} for k in "ab"])
        c.load("u", [{"__time": START, "j": j, "v": v, "n": n} for j, v, n in [("a", "6", 6), ("b", "x", 7)]])
        control(c, QUERY.replace("CAST", "TRY_CAST"), [[6, "a"]])
        control(c, QUERY.replace("LEFT JOIN", "JOIN"), [[6, "a"]])
        right(c, QUERY, [[6, "a"]])
        right(c, QUERY.replace("(VALUES (6)) w(z) LEFT JOIN t", "t RIGHT JOIN (VALUES (6)) w(z)"), [[6, "a"]])
        right(c, QUERY.replace("(6))", "(6), (7))") + " AND k <> 'c' ORDER BY z", [[6, "a"], [7, None]])
        right(c, QUERY + " AND z > 6", [[6, None]])
        right(c, QUERY.replace("z = m", "k <> 'a' AND z = m"), [[6, None]])


run(main)
