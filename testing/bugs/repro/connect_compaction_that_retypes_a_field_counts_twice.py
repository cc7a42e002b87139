"""After a change of an expression, DuckDB's compaction of the loaded objects counts twice if it rewrites any field, even one that the table does not read.

It does so for a time of day such as `10:00`, and for the unnamed index of a CSV from pandas.
Promise: docs/guides/lake.md: a compaction is refused "also in another format or after a change of the table's definition".
Cause: `SourceRecord::hash` in crates/import/src/input/record_hash.rs hashes all fields, and the text `10:00:00` or the name `column0` differs from the old one.
Right: the load is refused, as it is without that field.
"""
import json
import os

import duckdb
from _connect_kit import SMALL, Bucket, said
from harness import Cluster, need, promised, run

FIELDS = [("city", "Leeds"), ("opens", "10:00"), ("", "0")]


def main():
    with Cluster(*SMALL) as c:
        bucket = Bucket(c)
        for number, (name, value) in enumerate(FIELDS):
            table = f"t{number}"
            folder, load = f"{bucket.dir}/{table}", ["load", table, f"s3://baton/{table}/"]
            spec = c.create(table, {"id": "long", "gross": {"type": "long", "as": "id * 2"}})
            bucket.put(f"{table}/a.csv", (f"{name},__time,id\n" + "".join(f"{value},2026-01-01,{it}\n" for it in (1, 2))).encode())
            c.cli(*load)
            spec["columns"][-1]["as"] = "id * 3"
            c.cli("table", "update", c.file("changed.json", json.dumps(spec)), "--yes")
            duckdb.sql(f"COPY (FROM '{folder}/a.csv') TO '{folder}/all.parquet'")
            os.remove(f"{folder}/a.csv")
            done = c.cli(*load, check=False)
            [[count]] = c.rows(f"SELECT COUNT(*) FROM {table}")
            (promised if number else need)(count == 2, f"with the field {name!r} of {value!r}, 2 events count {count} times: {said(done)}")


run(main)
