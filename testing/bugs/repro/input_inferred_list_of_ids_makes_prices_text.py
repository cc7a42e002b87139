#!/usr/bin/env python3
"""In CSV that is separated by commas, a cell with two ids, such as "3,17", makes every column of numbers with three decimals a string.

Promise: docs/guides/loading.md, "Other numbers" are a `double`, but "in CSV with decimal commas", which this file does not have.
Cause: `Profile::has_decimal_commas` in crates/import/src/infer/profile.rs took one such cell among whole numbers for proof, whatever the delimiter is.
Right: a double, as in the control.
"""
from harness import *

FILE = 'time,pumps,price\n2024-01-01,4,9.459\n2024-01-02,"3,17",10.129\n2024-01-03,12,9.999\n'


def main():
    with Cluster("--servers", "1", "--ingesters", "1", "--threads", "2") as c:
        for table, text, holds in ("control", FILE.replace("3,17", "3 17"), need), ("t", FILE, promised):
            c.load_inferred(table, c.file("rows.csv", text))
            holds((most := c.rows(f"SELECT MAX(price) FROM {table}")) == [[10.129]], f"the greatest of 9.459, 10.129 and 9.999 is {most}")


run(main)
