#!/usr/bin/env python3
"""A CSV file without a header is loaded into a new table without its first row, and the command succeeds.

Promise: README, never silently wrong, and "No record is dropped silently" (E1, C8). docs/guides/loading.md says that CSV must have a header, but a file without one is
not refused. That is what `\\copy ... TO 'f.csv' CSV` writes by default, from Baton too. The first row becomes the columns' names, although the name of the
time column is itself a time like those below it.
Cause: `Csv::of` in crates/import/src/input/csv.rs takes any first line for names, and infer/propose.rs did not look at the name.
Right: all three rows, or a refusal.
"""
from harness import *

ROWS = "2024-01-01 10:00:00+00,DE,500\n2024-01-01 11:00:00+00,US,7\n2024-01-01 12:00:00+00,US,9\n"


def main():
    with Cluster("--servers", "1", "--ingesters", "1", "--threads", "2") as c:
        c.cli("load", "named", c.file("named.csv", "time,country,n\n" + ROWS))
        need(c.rows("SELECT COUNT(*) FROM named") == [[3]], "the control with a header is wrong")
        done = c.cli("load", "bare", c.file("bare.csv", ROWS), check=False)
        if done.returncode == 0:
            [[rows]] = c.rows("SELECT COUNT(*) FROM bare")
            promised(rows == 3, f"a load of 3 rows without a header succeeds with {rows}; it said {done.stderr.strip()!r}")
        for number, (text, flags) in enumerate([
            ("1704103200000,DE\n1704106800000,US\n1704110400000,US\n", []),
            ("DE;13.01.2024\nUS;14.01.2024\nUS;15.01.2024\n", []),
            (ROWS, ["--fixed-time", "2024-01-01"]),
        ]):
            done = c.cli("load", f"t{number}", c.file("bare.csv", text), *flags, check=False)
            promised("header" in done.stderr, f"{text!r} got {done.stderr!r}")
        done = c.cli("load", "years", c.file("years.csv", "day,2023,2024\n2024-01-01,2001,1999\n2024-01-02,2020,2021\n"), check=False)
        promised(done.returncode == 0, f"a header with years got {done.stderr!r}")


run(main)
