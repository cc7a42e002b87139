#!/usr/bin/env python3
"""A held table is renamed although it has taken appends.

Promise: docs/reference/statements.md: "A table can be renamed only if it has never read Kafka or taken an append."
Cause: the rename (api/src/statements/mod.rs) calls `wait_until_saved`, for which a hold ends the wait. 980d50fa mended that only for topics.
Right: the rename is refused, as in the control without a hold.
"""
from _durable import SMALL, events
from harness import Cluster, need, promised, run


def main():
    with Cluster(*SMALL, "--servers", "1", "--ingesters", "1") as c:

        def is_renamed(table, is_held):
            c.create(table, {"n": "long"}, replicas=1, source={"partitions": 1})
            if is_held:
                c.cli("table", "hold", table)
            c.append(table, events(0, 5))
            return c.sql(f"ALTER TABLE {table} RENAME TO {table}_old")[0] == 200

        need(not is_renamed("control", False), "the control was renamed")
        promised(not is_renamed("t", True), "a held table with five acknowledged events was renamed")


run(main)
