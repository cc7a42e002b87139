"""`has_table_privilege(table, 'insert')` is false for a user whose INSERT works.

Promise: CL12 (docs/reference/compatibility.md): `pg_catalog` has what tools ask for.
Cause: the function in crates/pg-catalog probably dates from when SQL could only read.
Right: it is true for whoever may insert.
"""
from _drivers_kit import ONE_OF_EACH, by_psycopg, session
from harness import Cluster, need, promised, run


def main():
    with Cluster(*ONE_OF_EACH) as c:
        c.create("t", {"n": "long"})
        with session() as client:
            client.execute("INSERT INTO t VALUES ('2026-01-01', 1)")
        need(by_psycopg("SELECT has_table_privilege('t', 'select')") == [(True,)], "it is not true even for select")
        got = by_psycopg("SELECT has_table_privilege('t', 'insert')")
        promised(got == [(True,)], f"after an INSERT that worked, the privilege to insert is {got}")


run(main)
