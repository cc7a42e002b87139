"""`id > GREATEST($1, $2)` with the untyped values 2 and 10, as node-postgres and libpq send them, compares them as text, and so means `id > 2`.

Promise: README: never silently wrong. PostgreSQL refuses the statement, since it has no `bigint > text`.
Cause: `take_type_among` in crates/sql/src/typing/parameters.rs gives no type to a choice among parameters alone, and its text is cast afterwards.
Right: the rows beyond 10, or an error.
"""
from _drivers_kit import ONE_OF_EACH, by_psycopg
from harness import Cluster, need, promised, run


def main():
    with Cluster(*ONE_OF_EACH) as c:
        c.create("t", {"id": "long"})
        c.load("t", [{"__time": "2026-01-01", "id": it} for it in (1, 5, 20)])
        need(by_psycopg("SELECT id FROM t WHERE id > GREATEST(%s, 10)", "2") == [(20,)], "the control with one parameter fails")
        for condition, wanted in ("id > GREATEST(%s, %s)", 20), ("id < LEAST(%s, %s)", 1):
            got = by_psycopg(f"SELECT id FROM t WHERE {condition}", "2", "10")
            promised(got == [(wanted,)] or isinstance(got, str), f"{condition} with 2 and 10 gives {got}")


run(main)
