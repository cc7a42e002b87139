"""A long that its double column cannot hold is still rounded beside a fraction, if it has a cast to BIGINT or lies in a subquery.

Promise: as in writes_long_beside_fraction_loses_digits, an INSERT changes no value.
Cause: `plain_values` in crates/api/src/statements/syntax.rs sees only single tokens of the outermost list.
Right: a refusal, as for that row alone.
"""
from _drivers_kit import ONE_OF_EACH, by_psycopg
from harness import Cluster, need, promised, run


def main():
    with Cluster(*ONE_OF_EACH) as c:
        c.create("t", {"s": "string", "x": "double"})
        by_psycopg("INSERT INTO t VALUES ('2026-01-01', 'a', 9007199254740993::bigint)")
        need(not c.rows("SELECT x FROM t"), "the control without a fraction was stored")
        by_psycopg("INSERT INTO t VALUES ('2026-01-01', 'cast', 9007199254740993::bigint), ('2026-01-01', '', 0.5)")
        by_psycopg("INSERT INTO t SELECT * FROM (VALUES ('2026-01-01', 'subquery', 9007199254740993), ('2026-01-01', '', 0.5)) v")
        rounded = c.rows("SELECT s, x FROM t WHERE x > 1")
        promised(not rounded, f"9007199254740993 was stored as {rounded}")


run(main)
