"""Strings still keep the spaces around a separator if lines end with one (`id, city,`), or if it is ` | `. The note that told of spaces is gone.

Promise: docs/guides/loading.md: if the header has a space after each separator, "such spaces are part of it".
Cause: `Splitter` in crates/import/src/input/cells.rs takes a delimiter at the end of the header for a tight one, and skips no spaces before one.
Right: a filter on `Leeds` finds the row, or the load is refused.
"""
from _connect_kit import SMALL
from harness import Cluster, need, promised, run


def main():
    with Cluster(*SMALL) as c:
        for table, separator, end, check in ("control", ", ", "", need), ("ended", ", ", ",", promised), ("bars", " | ", "", promised):
            c.create(table, {"city": "string", "id": "long"})
            text = "".join(separator.join(line) + end + "\n" for line in [["__time", "city", "id"], ["2026-01-01", "Leeds", "1"]])
            done = c.cli("load", table, c.file("day.csv", text), check=False)
            got = c.rows(f"SELECT city FROM {table}")
            check(got == ([] if done.returncode else [["Leeds"]]), f"{text!r} gives {got}")


run(main)
