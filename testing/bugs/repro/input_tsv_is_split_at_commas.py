#!/usr/bin/env python3
"""TSV whose header has as many commas as tabs, or more, is split at the commas, and loaded with its cells mixed up.

Promise: docs/guides/loading.md, "Cells may be separated by commas, tabs, semicolons or bars"; README, never silently wrong.
Cause: crates/import/src/input/csv.rs, `delimiter`: the comma won a tie, and the file's name did not count.
Right: the file's own cells. Files with commas between their cells are read as before.
"""
from harness import *

CASES = [  # A file's ending, its text, and its cells.
    ("tsv", "city\tlat,lon\nLima\t-12,-77\n", ["Lima", "-12,-77"]),
    ("txt", "city\tlat,lon\nLima\t-12,-77\n", ["Lima", "-12,-77"]),
    ("tsv", "name\tr,g,b\nred\t255,0,0\n", ["red", "255,0,0"]),
    ("tsv", "a,b\n1,2\n", [1, 2]),
    ("csv", "a,\tb\n1,\t2\n", [1, 2]),
    ("csv", 'a,"b\tc"\n1,2\n', [1, 2]),
]


def main():
    with Cluster("--servers", "1", "--ingesters", "1", "--threads", "2") as c:
        for number, (ending, text, cells) in enumerate(CASES):
            with open(f"{c.dir}/{number}.{ending}", "w") as file:
                file.write(text)
            c.cli("load", f"t{number}", file.name, "--fixed-time", "2024-03-01")
            stored = c.rows(f"SELECT * FROM t{number}")[0][1:]
            promised(stored == cells, f"{text!r} in a .{ending} file is stored as {stored}")


run(main)
