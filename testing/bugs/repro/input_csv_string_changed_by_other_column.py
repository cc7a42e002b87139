#!/usr/bin/env python3
"""A string column of a CSV load loses `NA`, the empty string and its spaces, if another column reads the same field as an array or by a path.

Promise: C8 and E6 of PROMISES.md. docs/guides/loading.md: "in a string column `""` is the empty string", and markers such as `NA` "are kept".
Cause: `Csv::uses` in crates/import/src/input/csv.rs protects a string column only beside a scalar column (`TextAndTyped`). Beside `Nested`,
`read_events` trims the cell and drops the markers for both columns.
Right: the string column has the cell's text, as it has alone, or the load is refused.
"""
from _input import *

TEXT = 'ts,country\n2024-01-01,NA\n2024-01-02,""\n2024-01-03," DE "\n'
WANTED = [["NA"], [""], [" DE "]]


def main():
    with Cluster("--servers", "1", "--ingesters", "1", *SMALL) as c:

        def stored(table, **others):
            c.create(table, {"__time": {"type": "timestamp", "from": "ts"}, "country": "string", **others}, replicas=1)
            done = c.cli("load", table, c.file("rows.csv", TEXT), "--holds", "events", check=False)
            return None if done.returncode else c.rows(f"SELECT country FROM {table} ORDER BY __time")

        need(stored("alone") == WANTED, "a string column alone does not keep its cells")
        for table, other in [("listed", {"type": "string[]", "from": "country"}), ("entered", {"type": "string", "from": "country.code"})]:
            found = stored(table, other=other)
            promised(found in (WANTED, None), f"beside the column {json.dumps(other)}, {WANTED} is stored as {found}")


run(main)
