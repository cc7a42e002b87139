"""A table that 0.4.0 inferred from a CSV file with the header `"at", "id", "city"` now gets null in every column but the time, and the load succeeds.

Promise: what worked on the release goes on working. 0.4.0 loads the values, and wrote this table file itself.
Cause: `Csv::of` in crates/import/src/input/csv.rs now names the fields `id` and `city`, and the table reads ` "id"` and ` "city"`. Only notes tell.
Right: the values are loaded, or the load is refused.
"""
from _connect_kit import SMALL, said
from harness import Cluster, need, promised, run


def main():
    with Cluster(*SMALL) as c:
        for table, header, column, check in [
            ("control", "at, id", {"type": "long"}, need),
            ("t", '"at", "id"', {"type": "long", "from": "[' \"id\"']"}, promised),
        ]:
            c.create(table, {"__time": {"type": "timestamp", "from": "at"}, " id": column})
            done = c.cli("load", table, c.file("day.csv", f"{header}\n2026-01-01, 7\n"), check=False)
            got = c.rows(f'SELECT " id" FROM {table}')
            check(got == ([] if done.returncode else [[7]]), f"the file has the id 7, and the table {got}: {said(done)}")


run(main)
