"""If loaded objects leave an inbox and a column is added, a new object of other events of the same date is refused as a repeat.

Promise: docs/guides/lake.md: --allow-repeats is needed only if "different events can be equal in every column".
Cause: `Watch::look_at` in crates/import/src/load/repeats.rs compares only times once the table's columns have changed.
Right: the new rows are loaded, as by 0.4.0.
"""
import json
import os

from _connect_kit import SMALL, Bucket, lines, said
from harness import Cluster, need, promised, run


def events(ids):
    return lines({"__time": "2026-01-01", "id": it} for it in ids)


def main():
    with Cluster(*SMALL) as c:
        bucket = Bucket(c)
        for table, check in ("control", need), ("added", promised):
            spec = c.create(table, {"id": "long"})
            bucket.put(f"{table}/a.json", events(range(100)))
            c.cli("load", table, f"s3://baton/{table}/")
            os.remove(f"{bucket.dir}/{table}/a.json")
            if table == "added":
                spec["columns"].append({"name": "city", "type": "string"})
                c.cli("table", "update", c.file("changed.json", json.dumps(spec)), "--yes")
            bucket.put(f"{table}/b.json", events(range(100, 200)))
            done = c.cli("load", table, f"s3://baton/{table}/", check=False)
            check(c.rows(f"SELECT COUNT(*) FROM {table}") == [[200]], f"100 new ids are not loaded: {said(done)}")


run(main)
