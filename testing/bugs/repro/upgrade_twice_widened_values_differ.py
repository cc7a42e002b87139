#!/usr/bin/env python3
"""A column that 0.3.0 widened from long to double to string has both `5` and `5.0` for one number, also after the upgrade.

Promise: docs/guides/changing-tables.md: stored rows "are read as if they were CAST to the new type".
Cause: crates/types/src/shaping/evolution.rs cast in steps only those columns that were widened again in format 8.
Right: one group.
"""
from _upgrade import *


def main():
    with OldCluster(V0_3, *QUICK) as c:
        table = c.create("t", {"v": "long"})
        for at, wider in enumerate(["double", "string"]):
            c.load("t", [{"__time": at, "v": 5}])
            table["columns"][1]["type"] = wider
            update(c, table)
        c.upgrade()
        groups = c.rows("SELECT v, COUNT(*) FROM t GROUP BY 1")
        promised(len(groups) == 1, f"two rows with the number 5 gave the groups {groups}")


run(main)
