"""A parameter of the type json no longer fills a string column, and a cast of it to text gives another text than was sent.

Promise: UP1: a program that worked with 0.4 goes on working. PostgreSQL stores the text as it was sent in both cases.
Cause: `parameter` in crates/api/src/postgres/arguments.rs writes CAST($1 AS JSON) wherever the parameter stands.
Right: the text is stored as it was sent.
"""
from _drivers_kit import ONE_OF_EACH, by_psycopg
from harness import Cluster, need, promised, run
from psycopg.types.json import Json


def main():
    with Cluster(*ONE_OF_EACH) as c:
        c.create("t", {"s": "string", "x": "double"})
        text = '{"b": 1, "a": 2}'
        by_psycopg("INSERT INTO t VALUES ('2026-01-01', %s, 0)", text)
        need(c.rows("SELECT s FROM t") == [[text]], "the control with a string failed")
        for x, place in [(1, "%s"), (2, "%s::text")]:
            said = by_psycopg(f"INSERT INTO t VALUES ('2026-01-01', {place}, {x})", Json({"b": 1, "a": 2}))
            got = c.rows(f"SELECT s FROM t WHERE x = {x}")
            promised(got == [[text]], f"{place} gave {got or said}")


run(main)
