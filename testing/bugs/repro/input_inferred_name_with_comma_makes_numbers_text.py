#!/usr/bin/env python3
"""In TSV, one name such as `1,4-Dioxane` or one list such as `3,17` makes a string of each column of numbers with three decimals, so MAX and ORDER BY are by text.

Promise: docs/guides/loading.md, "Other numbers" are a `double`, but "in CSV with decimal commas", which these files do not have.
Cause: crates/import/src/infer/points.rs. `as_comma_number` trims any letters and hyphens as a unit, cells without digits are no misfits, and `evidence`
calls one such cell strong unless commas separate the cells. So one cell among any number of names or ids decides.
Right: a double, as in the control.
"""
from harness import *

NAMES = ["Benzene", "Phenol", "Toluene", "Caffeine"] * 25
CASES = {
    "control": [*NAMES, "Dioxane"],
    "chemical": [*NAMES, "1,4-Dioxane"],
    "rooms": ["Lobby"] * 100 + ["Rooms 3,4"],
    # As `mysql --batch` writes GROUP_CONCAT.
    "ids": ["4", "12", "1,2,5", "7"] * 25 + ["3,17"],
}


def main():
    with Cluster("--servers", "1", "--ingesters", "1", "--threads", "2") as c:
        for table, cells in CASES.items():
            lines = "".join(f"2024-01-01\t{cell}\t{('78.114', '194.191')[n % 2]}\n" for n, cell in enumerate(cells))
            c.cli("load", table, c.file("rows.tsv", "time\tname\tmass\n" + lines))
            most = c.rows(f"SELECT MAX(mass) FROM {table}")
            (need if table == "control" else promised)(most == [[194.191]], f"beside {cells[-1]}, the greatest of 78.114 and 194.191 is {most}")


run(main)
