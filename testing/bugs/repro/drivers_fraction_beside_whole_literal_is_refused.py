"""`price * CASE WHEN id = 1 THEN $1 ELSE 1 END` with the untyped value 0.5 fails with "not a bigint". 0.4.0 answers it rightly.

Promise: what worked on the release goes on working, unless the changelog says otherwise. PostgreSQL refuses it too.
Cause: `take_type_among` in crates/sql/src/typing/parameters.rs makes the parameter a bigint, which takes no fraction.
Right: the answer of 0.4.0.
"""
from _drivers_kit import ONE_OF_EACH, by_psycopg
from harness import Cluster, need, promised, run


def main():
    with Cluster(*ONE_OF_EACH) as c:
        c.create("t", {"id": "long", "price": "double"})
        c.load("t", [{"__time": "2026-01-01", "id": it, "price": 3.0} for it in (1, 2)])
        for factor, check in ("2", need), ("0.5", promised):
            got = by_psycopg("SELECT price * CASE WHEN id = 1 THEN %s ELSE 1 END FROM t ORDER BY id", factor)
            check(got == [(3 * float(factor),), (3,)], f"the factor {factor} gives {got}")


run(main)
