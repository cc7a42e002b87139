#!/usr/bin/env python3
"""Checks REPLACE, DELETE and materialized views across an upgrade from 0.4.1.

Promise: CHANGELOG.md, all but `DELETE` need `baton upgrade finish`; docs/guides/upgrading.md, until then the cluster can go back.
"""
from _corrections_kit import START, gives, refuses
from _durable import SMALL, count
from _upgrade import V0_4_1, OldCluster, released
from harness import BINARY, promised, run, until

CHANGES = ["REPLACE INTO t OVERWRITE ALL SELECT __time, n * 10 AS n FROM t", "CREATE MATERIALIZED VIEW v AS SELECT * FROM t"]


def main():
    with OldCluster(V0_4_1, *SMALL, "--snapshot-every", "10") as c:
        c.create("t", {"n": "long"})
        c.load("t", [{"__time": START, "n": n} for n in (1, 2, 3)])
        c.upgrade(finish=False)
        for sql in CHANGES:
            refuses(c, sql, "upgrade finish")
        c.rows("DELETE FROM t WHERE n = 2")
        c.switch(released(V0_4_1))
        promised(until(lambda: count(c) == 2), "the earlier release shows a deleted row")
        c.switch(BINARY)
        c.finish()
        for sql in CHANGES:
            c.rows(sql)
        gives(c, "SELECT n FROM v ORDER BY 1", [[10], [30]])


run(main)
