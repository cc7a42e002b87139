"""SUBSTRING(s FROM $1) no longer takes a pattern as its parameter.

Promise: UP1, and docs/reference/sql.md on SUBSTRING. 0.4 and PostgreSQL take an untyped parameter there for a pattern.
Cause: `visit_call` in crates/sql/src/typing/parameters.rs makes a long of each argument of `substr` after the first.
Right: the part that matches.
"""
from _drivers_kit import ONE_OF_EACH, by_psycopg
from harness import Cluster, need, promised, run


def main():
    with Cluster(*ONE_OF_EACH) as c:
        c.create("t", {"s": "string", "x": "double"})
        c.load("t", [{"__time": "2026-01-01T00:00:00Z", "s": "abc12"}])
        need(by_psycopg("SELECT SUBSTRING(s FROM '[0-9]+') FROM t") == [("12",)], "the control with a literal failed")
        got = by_psycopg("SELECT SUBSTRING(s FROM %s) FROM t", "[0-9]+")
        promised(got == [("12",)], f"with a parameter it gave: {got}")


run(main)
