"""A replacement from an older Iceberg snapshot takes only some rows of a later append.

Promise: docs/guides/lake.md: loading again adds what was appended, and any other change needs `--replace`.
Cause: `loaded_among` in crates/catalog/src/loaded_objects.rs took such a replacement for a correction of all earlier files.
Right: a file that has lost all its rows loads again, once. If that is not sure, the load is refused until `--replace`.
"""
import re
from unittest import mock

from _connect_kit import SMALL, Bucket, Iceberg, said
from harness import Cluster, promised, run

JANUARY, DAY, FIRST = "2026-01-01/2026-02-01", 86_400_000, 1_767_225_600_000


def main():
    with Cluster(*SMALL) as c:
        bucket = Bucket(c)

        def check(name, days, loads_each, is_refused, rolls_back=False):
            """Appends the ids 1, 2, ... on these days of the year, and then replaces January from the first snapshot."""
            table = Iceberg(bucket, name, version=2)
            c.create(name, {"id": "long", "amount": "long"})
            for number, day in enumerate(days, 1):
                with mock.patch("_connect_kit.now_ms", return_value=FIRST + day * DAY):
                    table.commit("append", f"f{number}", {number: 10})
                if loads_each or number == len(days):
                    c.cli("load", name, table.address)
            done = c.cli("load", name, f"{table.address}metadata/00001-a.metadata.json", "--replace", JANUARY)
            if rolls_back:
                c.cli("table", "rollback", name, re.search(r"at version (\d+)", done.stdout)[1], "--yes")
            done = c.cli("load", name, table.address, check=False)
            promised(bool(done.returncode) == is_refused, f"{name}: {said(done)}")
            if is_refused:
                promised("--replace" in done.stderr, f"{name}: no way out is named: {said(done)}")
                c.cli("load", name, table.address, "--replace", "2026-01-01/2027-01-01")
            c.cli("load", name, table.address)
            ids = [it for it, in c.rows(f"SELECT id FROM {name} ORDER BY id")]
            promised(ids == list(range(1, len(days) + 1)), f"{name} has the ids {ids}")

        check("apart", [0, 1, 40], loads_each=True, is_refused=False)
        check("together", [0, 1, 40], loads_each=False, is_refused=True)
        check("undone", [0, 1, 40], loads_each=False, is_refused=False, rolls_back=True)


run(main)
