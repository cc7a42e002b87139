"""Over PostgreSQL's protocol, a few forms that 0.4.1 answered as PostgreSQL does now give something else, or are refused.

Promise: docs/reference/compatibility.md: `SUM` and `EXTRACT` give PostgreSQL's numbers, and a sum of `integer`s is divided as a long.
Cause: seconds are doubles, whose text has a fraction, which no interval takes, and which a field that is a parameter is not described as.
The columns of a series and of `UNNEST` have no note that they are `integer`s.
Right: PostgreSQL's answers, which are those of 0.4.1.
"""
from _drivers_kit import ONE_OF_EACH, by_asyncpg
from harness import Cluster, promised, run

CASES = [
    ("1767225600", "SELECT DATE_PART('epoch', __time)::text FROM t"),
    (7, "SELECT SUM(x) / 7 FROM GENERATE_SERIES(1, 10) AS q (x)"),
    (0, "SELECT SUM(x) / 7 FROM UNNEST(ARRAY[1, 2, 3]) AS q (x)"),
    (1767225600, "SELECT DATE_PART($1, __time) FROM t", "epoch"),
    (True, "SELECT TIMESTAMPTZ 'epoch' + EXTRACT(EPOCH FROM __time) * INTERVAL '1 second' = __time FROM t"),
]


def main():
    with Cluster(*ONE_OF_EACH) as c:
        c.create("t", {"n": "long"})
        c.load("t", [{"__time": "2026-01-01", "n": 1}])
        for wanted, query, *values in CASES:
            promised((given := by_asyncpg(query, *values)) == [(wanted,)], f"{query} gave {given!r}, not {wanted!r}")


run(main)
