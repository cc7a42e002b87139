#!/usr/bin/env python3
"""A column that 0.3.0 widened from long to double to string keeps both `5` and `5.0` for one number, if rolled-up days use it.

Promise: docs/guides/changing-tables.md: stored rows "are read as if they were CAST to the new type".
Cause: such a day has one cell for the long 5 and the string '5', and no rows to build it again from (crates/catalog/src/columns.rs).
Right: one group.
"""
from _upgrade import *


def main():
    with OldCluster(V0_3, *QUICK) as c:
        table = c.create("t", {"v": "long"}, chunk="1d", source={"partitions": 1})
        for at, wider in enumerate(["double", "string"]):
            c.load("t", [{"__time": TODAY - 10 * DAY + at, "v": 5}])
            table["columns"][1]["type"] = wider
            update(c, table)
        update(c, table, summaries=[{"by": ["v"], "aggregates": ["COUNT(*)"]}], keep={"raw": "2d"})
        rolled_up(c)
        c.upgrade()
        groups = c.rows("SELECT v, COUNT(*) FROM t GROUP BY 1")
        promised(len(groups) == 1, f"two rows with the number 5 gave the groups {groups}")


run(main)
