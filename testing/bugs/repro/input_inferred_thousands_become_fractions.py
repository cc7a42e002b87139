#!/usr/bin/env python3
"""In a CSV file with semicolons and decimal commas, as European spreadsheets write them, a quantity of 1.250 is stored as 1.25, without a note.

Promise: README, never silently wrong (A14); docs/guides/loading.md, "Notes on standard error point out each choice that you should check". The file shows
that its decimal sign is the comma, in the column beside it, and every point is followed by exactly three digits.
Cause: `Scalar::of` in crates/import/src/infer/profile.rs judges each cell alone, and `type_of` in propose.rs did not look at the other columns or the delimiter.
Right: the quantities, their text, or a refusal.
"""
from harness import *

FILE = "Datum;Preis;Menge\n13.01.2024;19,99;1.250\n14.01.2024;2,50;980\n15.01.2024;1.299,00;12.000\n"


def main():
    with Cluster("--servers", "1", "--ingesters", "1", "--threads", "2") as c:
        values = lambda table: [row[0] for row in c.rows(f'SELECT "Menge" FROM {table} ORDER BY __time')]
        c.cli("load", "plain", c.file("plain.csv", FILE.replace("1.250", "1250").replace("12.000", "12000")))
        need(values("plain") == [1250, 980, 12000], "the control without separators of thousands is wrong")
        done = c.cli("load", "grouped", c.file("grouped.csv", FILE), check=False)
        if done.returncode == 0:
            found = values("grouped")
            promised(found in ([1250, 980, 12000], ["1.250", "980", "12.000"]), f"1.250, 980 and 12.000 are stored as {found}; the load said {done.stderr.strip()!r}")
        c.load_inferred("english", c.file("english.csv", "Datum;Preis;Menge\n2024-01-13;1,999;1.250\n2024-01-14;250;12.000\n"))
        promised(values("english") == [1.25, 12], f"beside commas that separate thousands, fractions are stored as {values('english')}")


run(main)
