#!/usr/bin/env python3
"""CSV with semicolons and decimal commas is split at its commas if its header has as many of each, and the load says nothing.

Promise: README, never silently wrong; docs/guides/loading.md: cells may be separated by semicolons.
Cause: `delimiter` in crates/import/src/input/csv.rs goes by the header alone, and commas win a tie with semicolons.
Right: the names are stored as in the control, whose header has no comma, or the load is refused.
"""
from harness import *


def main():
    with Cluster("--servers", "1", "--ingesters", "1", "--threads", "2") as c:
        for table, price, judge in ("control", "price", need), ("t", "price, EUR", promised):
            file = c.file("prices.csv", f"name;{price}\ntea;1,5\nmilk;2,25\n")
            if c.cli("load", table, file, "--fixed-time", "2024-03-01T00:00:00Z", check=table == "control").returncode == 0:
                rows = sorted(row[1:] for row in c.rows(f"SELECT * FROM {table}"))
                judge([row[0] for row in rows] == ["milk", "tea"], f"{table} has {rows}")


run(main)
