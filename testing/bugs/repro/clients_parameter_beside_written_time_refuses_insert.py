"""An INSERT is refused if one row gives a time or a date as an untyped parameter, and another as a string.

Promise: UP1, and docs/reference/statements.md: a string fills a timestamp or a date. 0.4 and PostgreSQL store both rows.
Cause: `inserted_types` in crates/api/src/postgres/runner.rs gives the parameter its column's type, and VALUES then has two types.
Right: both rows are stored.
"""
from _drivers_kit import ONE_OF_EACH, by_psycopg
from harness import Cluster, need, promised, run


def main():
    with Cluster(*ONE_OF_EACH) as c:
        c.create("t", {"s": "string", "x": "double"})
        by_psycopg("INSERT INTO t (__time) VALUES (%s), (%s)", "2026-01-01 10:00", "2026-01-02")
        need(c.rows("SELECT COUNT(*) FROM t") == [[2]], "the control with two parameters failed")
        said = by_psycopg("INSERT INTO t (__time) VALUES (%s), ('2026-01-02')", "2026-01-01 10:00")
        promised(c.rows("SELECT COUNT(*) FROM t") == [[4]], f"the INSERT got: {said}")


run(main)
