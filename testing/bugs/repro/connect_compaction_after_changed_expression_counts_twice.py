"""Once a column's `as` or `from` has been corrected, compacted objects load again, and their rows silently count twice.

Promise: docs/guides/lake.md: after you rename or compact loaded objects, the "plain load of that address is refused".
Cause: `GoneRows::new` in crates/import/src/load/repeats.rs compares whole rows if names and types agree, however they are filled.
Right: the load is refused, or leaves the compacted rows out.
"""
import json
import os

from _connect_kit import SMALL, Bucket, lines
from harness import Cluster, need, promised, run

BEFORE = {"id": {"type": "long"}, "gross": {"type": "long", "as": "id * 2"}, "place": {"type": "string", "from": "city"}}
CHANGES = {"nothing": {}, "expression": {"gross": {"type": "long", "as": "id * 3"}}, "field": {"place": {"type": "string", "from": "town"}}}


def events(ids):
    return lines({"__time": "2026-01-01", "id": it, "city": "Leeds", "town": "Otley"} for it in ids)


def main():
    with Cluster(*SMALL) as c:
        bucket = Bucket(c)
        for name, change in CHANGES.items():
            table = f"t_{name}"
            spec = c.create(table, BEFORE)
            bucket.put(f"{table}/a.json", events(range(1, 101)))
            bucket.put(f"{table}/b.json", events(range(101, 201)))
            c.cli("load", table, f"s3://baton/{table}/")
            spec["columns"] = [{**it, **change.get(it["name"], {})} for it in spec["columns"]]
            c.cli("table", "update", c.file("changed.json", json.dumps(spec)), "--yes")
            for key in "a.json", "b.json":
                os.remove(f"{bucket.dir}/{table}/{key}")
            bucket.put(f"{table}/compacted.json", events(range(1, 201)))
            c.cli("load", table, f"s3://baton/{table}/", check=False)
            [[count]] = c.rows(f"SELECT COUNT(*) FROM {table}")
            (promised if change else need)(count == 200, f"with a changed {name}, the folder has 200 rows and the table {count}")


run(main)
