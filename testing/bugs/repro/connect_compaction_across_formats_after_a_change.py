"""Whatever has changed in a table's definition, compacted objects are refused in any format, and new rows of the same time load.

Promise: docs/guides/lake.md: after you rename or compact loaded objects, the "plain load of that address is refused".
Cause: crates/import/src/load/repeats.rs compared only stored rows, or only their times.
Right: the compacted rows do not count twice, and the new ones are loaded.
"""
import datetime
import json
import os

from _connect_kit import SMALL, Bucket, lines, parquet, said
from harness import Cluster, promised, run

COLUMNS = {"id": "long", "gross": {"type": "long", "as": "id * 2"}}
# The first record gives no row, and is the same in every object.
SOURCE = {"where": "id > 0"}


def as_json(ids):
    return lines({"__time": "2026-01-01", "id": it, "price": it + 0.5, "note": None} for it in [0, *ids])


def as_csv(ids):
    return ("price,__time,id\n" + "".join(f"{it}.50,2026-01-01T00:00:00Z,{it}\n" for it in [0, *ids])).encode()


def as_parquet(ids, **more):
    ids, time = [0, *ids], datetime.datetime(2026, 1, 1, tzinfo=datetime.UTC)
    more = {name: [value] * len(ids) for name, value in more.items()}
    return parquet(id=ids, __time=[time] * len(ids), price=[it + 0.5 for it in ids], **more)


def change_expression(spec):
    spec["columns"][-1]["as"] = "id * 3"


def change_where(spec):
    spec["source"]["where"] = "id > 1"


def add_column(spec):
    spec["columns"].append({"name": "city", "type": "string"})


CASES = [
    (change_expression, ("json", as_json), ("parquet", as_parquet)),
    (change_expression, ("parquet", as_parquet), ("csv", as_csv)),
    (change_where, ("csv", as_csv), ("json", as_json)),
    (add_column, ("json", as_json), ("parquet", lambda ids: as_parquet(ids, city="Leeds"))),
]


def main():
    with Cluster(*SMALL) as c:
        bucket = Bucket(c)
        for number, (change, (old, write_old), (new, write_new)) in enumerate(CASES * 2):
            table = f"t{number}"
            load = ["load", table, f"s3://baton/{table}/", *(["--on-client"] if number >= len(CASES) else [])]
            spec = c.create(table, COLUMNS, source=dict(SOURCE))
            bucket.put(f"{table}/a.{old}", write_old(range(1, 101)))
            c.cli(*load)
            change(spec)
            c.cli("table", "update", c.file("changed.json", json.dumps(spec)), "--yes")
            os.remove(f"{bucket.dir}/{table}/a.{old}")
            for ids, wanted in (range(200, 0, -1), (1, 100)), (range(101, 201), (0, 200)):
                bucket.put(f"{table}/b.{new}", write_new(ids))
                done = c.cli(*load, check=False)
                [[count]] = c.rows(f"SELECT COUNT(*) FROM {table}")
                promised((done.returncode, count) == wanted, f"{change.__name__}, {old} to {new}: {count} rows: {said(done)}")


run(main)
