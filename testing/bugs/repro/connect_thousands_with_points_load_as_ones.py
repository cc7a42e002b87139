"""A later CSV of a German spreadsheet has `1.000` and `12.000`. They load into the `long` as 1 and 12, and `1.250` into a `double` as 1.25, without a note.

The table was inferred from the first file, whose numbers were below 1,000. A load that infers refuses the same later file as unclear.
Promise: docs/guides/loading.md, "A load refuses these values until their column says what they mean"; the changelog's "Loads no longer guess".
Cause: `read_events` in crates/import/src/input/csv.rs passes such a cell on as a number of JSON, and a `long` takes 12.000 as it takes 12.0.
Right: the load is refused until the column has a format, or it stores thousands.
"""
from _drivers_kit import ONE_OF_EACH
from harness import Cluster, need, promised, run


def main():
    with Cluster(*ONE_OF_EACH) as c:
        c.cli("load", "budgets", c.file("march.csv", "day;budget\n2026-03-01;950\n2026-03-02;500\n"))
        april = c.file("april.csv", "day;budget\n2026-04-01;1.000\n2026-04-02;12.000\n2026-04-03;750\n")
        need(c.cli("load", "other", april, check=False).returncode == 1, "a new table took the unclear file")
        done = c.cli("load", "budgets", april, check=False)
        total = c.rows("SELECT SUM(budget) FROM budgets")[0][0]
        promised(total == (1450 if done.returncode else 15200), f"the load said {(done.stdout + done.stderr).strip()!r}, and the sum is {total}, not 15200")


run(main)
