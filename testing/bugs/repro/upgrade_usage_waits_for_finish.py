#!/usr/bin/env python3
"""During an upgrade from 0.4.1, `sys.usage` would lack the queries of the brokers that count nothing.

Promise: docs/guides/usage.md: the tables of usage refuse to be read until `baton upgrade finish`, and the costs in `sys.queries` are null.
Cause: none so far.
Right: nothing of usage is stored before the finish, and each query after it counts.
"""
import os

from _drivers_kit import ONE_OF_EACH
from _upgrade import V0_4_1, OldCluster
from harness import promised, run, until


def main():
    with OldCluster(V0_4_1, *ONE_OF_EACH) as c:
        c.upgrade(finish=False)
        status, reply = c.sql("SELECT * FROM sys.usage")
        promised(status == 400 and "upgrade finish" in reply["message"], f"before the finish, sys.usage gives {status} {reply}")
        promised(c.rows("SELECT COUNT(*) > 0, COUNT(cpu_us) FROM sys.queries") == [[True, 0]], "sys.queries has costs before the finish")
        promised(not os.path.exists(f"{c.dir}/c/deep/usage"), "usage is stored before the finish")
        c.cli("upgrade", "finish")
        c.rows("SELECT 1")
        c.sql("SELECT * FROM no_table")
        promised(until(lambda: c.rows("SELECT SUM(errors) FROM sys.usage") == [[1]], 120, 1), "a query after the finish is not counted once")


run(main)
