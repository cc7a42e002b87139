"""`1.000` and `12.000` still load as 1 and 12 if a later file has no number from 1 to 999: into a `long` from TSV, and into a `double` from any file.

The same cells are refused once the file also has `750`, or for a `long` if semicolons separate them. `0` does not count as such a number.
Promise: docs/guides/loading.md, "A load refuses these values until their column says what they mean".
Cause: `unclear_numbers` in crates/import/src/input/csv.rs takes a `long` for strong evidence only with `;`. `can_start_groups` leaves out 0.
Right: the load is refused until the column has a format, or it stores thousands.
"""
from _drivers_kit import ONE_OF_EACH
from harness import Cluster, need, promised, run

CASES = [("\t", "long", "750"), ("\t", "long", "3.000"), ("\t", "long", "0"), (";", "double", "0")]


def main():
    with Cluster(*ONE_OF_EACH) as c:
        for number, (delimiter, kind, last) in enumerate(CASES):
            c.create(table := f"t{number}", {"budget": kind})
            text = f"__time{delimiter}budget\n" + "".join(f"2026-04-01{delimiter}{it}\n" for it in ("1.000", "12.000", last))
            done = c.cli("load", table, c.file("april.csv", text), "--holds", "events", check=False)
            [[most]] = c.rows(f"SELECT MAX(budget) FROM {table}")
            (promised if number else need)(most == (None if done.returncode else 12000), f"{text!r} gives the {kind} {most} for 12.000")


run(main)
