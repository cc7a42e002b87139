#!/usr/bin/env python3
"""In CSV with decimal commas, 1.250 is still stored as 1.25 without a note, if the column with the commas has one dash, a plus sign or a unit.

Promise: docs/guides/loading.md: "In CSV with decimal commas, numbers such as `1.250`" are a `string`. It is the rest of input_inferred_thousands_become_fractions.
Cause: `has_decimal_commas` in crates/import/src/infer/profile.rs needed each cell of a column to pass `as_comma_number`, which knew only `-`, `€` and `%` beside digits.
Right: the quantities, their text, or a refusal, as in the control.
"""
from harness import *


def main():
    with Cluster("--servers", "1", "--ingesters", "1", "--threads", "2") as c:
        for number, price in enumerate(["3,10", "-", "k.A.", "+3,10", "3,10 EUR", "3,-"]):
            text = f"Datum;Preis;Menge\n13.01.2024;19,99;1.250\n14.01.2024;2,50;980\n15.01.2024;{price};12.000\n"
            c.load_inferred(f"t{number}", c.file("rows.csv", text))
            [[found]] = c.rows(f'SELECT "Menge" FROM t{number} ORDER BY __time LIMIT 1')
            (promised if number else need)(found in (1250, "1.250"), f"beside the prices 19,99, 2,50 and {price}, 1.250 is stored as {found}")
        c.load_inferred("whole", c.file("rows.csv", "Datum;Menge\n13.01.2024;1.250\n14.01.2024;980\n"))
        promised((found := c.rows('SELECT "Menge" FROM whole ORDER BY __time')[0][0]) != 1.25, f"beside 980 and semicolons, 1.250 is stored as {found}")


run(main)
