"""Once a table's columns have been added to, dropped, widened or reordered, compacted objects load again, and their rows silently count twice.

Promise: docs/guides/lake.md: after you rename or compact loaded objects, "a plain load of the same address is refused".
Cause: `Rows::row_hashes` in crates/segment/src/rows/least.rs chains the values of the table's present columns, in their present order and types.
Right: the load is refused, or leaves the compacted rows out.
"""
import json
import os

from _connect_kit import SMALL, Bucket, lines
from harness import Cluster, need, promised, run

BEFORE = {"id": "long", "amount": "long"}
AFTER = {
    "unchanged": BEFORE,
    "added": {**BEFORE, "city": "string"},
    "dropped": {"id": "long"},
    "widened": {**BEFORE, "amount": "double"},
    "reordered": {"amount": "long", "id": "long"},
}


def events(ids):
    return lines({"__time": "2026-01-01", "id": it, "amount": it + 7, "city": f"city {it % 3}"} for it in ids)


def main():
    with Cluster(*SMALL) as c:
        bucket = Bucket(c)
        for table, columns in AFTER.items():
            spec = c.create(table, BEFORE)
            bucket.put(f"{table}/a.json", events(range(100)))
            bucket.put(f"{table}/b.json", events(range(100, 200)))
            c.cli("load", table, f"s3://baton/{table}/")
            spec["columns"] = [{"name": name, "type": kind} for name, kind in {"__time": "timestamp", **columns}.items()]
            c.cli("table", "update", c.file("changed.json", json.dumps(spec)), "--yes")
            for key in "a.json", "b.json":
                os.remove(f"{bucket.dir}/{table}/{key}")
            bucket.put(f"{table}/compacted.json", events(range(200)))
            c.cli("load", table, f"s3://baton/{table}/", check=False)
            [[count]] = c.rows(f"SELECT COUNT(*) FROM {table}")
            (need if table == "unchanged" else promised)(count == 200, f"with a column {table}, the folder has 200 rows and the table {count}")


run(main)
