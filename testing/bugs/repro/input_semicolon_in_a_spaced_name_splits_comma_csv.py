#!/usr/bin/env python3
"""CSV with a space after each comma is split at its semicolons if its header and first record have as many, as in `name, "lat;lon"`.

Promise: docs/guides/loading.md, cells may be separated by commas; README, never silently wrong.
Cause: `delimiter` in crates/import/src/input/csv.rs takes a name whose quote follows a space for one without quotes.
Right: the first cells of the control, whose header has no semicolon.
"""
from harness import *

RECORDS = 'Berlin, "52.5;13.4"\nMunich, "48.1;11.6"\n'


def main():
    with Cluster("--servers", "1", "--ingesters", "1", "--threads", "2") as c:
        for check, table, header in (need, "control", "name, place"), (promised, "t", 'name, "lat;lon"'):
            c.cli("load", table, c.file("rows.csv", f"{header}\n{RECORDS}"), "--fixed-time", "2024-01-01")
            cells = sorted(row[1] for row in c.rows(f"SELECT * FROM {table}"))
            check(cells == ["Berlin", "Munich"], f"under {header}, the first cells are {cells}")


run(main)
