"""A binary float4 parameter of 1073741824, which a float4 holds exactly, is read as 1073741800.

Promise: UP1, and a parameter means the value that was sent. 0.4 and PostgreSQL find the row.
Cause: `binary` in crates/api/src/postgres/arguments.rs goes through the float's shortest text, which pads its digits with zeros.
Right: a whole number stays as it is.
"""
from _drivers_kit import ONE_OF_EACH, by_asyncpg
from harness import Cluster, need, promised, run


def main():
    with Cluster(*ONE_OF_EACH) as c:
        c.create("t", {"s": "string", "x": "double"})
        c.load("t", [{"__time": "2026-01-01T00:00:00Z", "x": 2**30}])
        need(by_asyncpg("SELECT COUNT(*) FROM t WHERE x = $1::float8", 2.0**30) == [(1,)], "the control with a float8 failed")
        got = by_asyncpg("SELECT $1::float4, COUNT(*) FROM t WHERE x = $1::float4", 2.0**30)
        promised(got == [(2.0**30, 1)], f"the value and its count are {got}")


run(main)
