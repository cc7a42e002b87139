"""Whichever single request to the bucket fails, a load gives the same rows, or is refused and loads nothing.

Promise: docs/guides/loading.md: a load is committed whole or not at all, and nothing about a file is guessed from a failed read.
Right: so it is for CSV with a null marker, JSON, Parquet, Iceberg, a Delta table, and a compaction after a change of the table.
"""
import itertools
import json
import os

from _connect_kit import SMALL, Bucket, Iceberg, lines, parquet, said
from harness import Cluster, need, promised, run

COLUMNS = {"id": "long", "city": "string"}


def main():
    with Cluster(*SMALL) as c:
        bucket = Bucket(c)
        rows = {"__time": ["2026-01-01"] * 2, "id": [1, 2], "city": ["Leeds", None]}
        bucket.put("csv/a.csv", b"__time,id,city\n2026-01-01,\\N,\\N\n")
        bucket.put("json/city=Leeds/a.json", lines([{"__time": "2026-01-01", "id": 1, "City": "Otley"}]))
        bucket.put("parquet/a.parquet", parquet(**rows))
        bucket.put("delta/a.parquet", parquet(**rows))
        bucket.put("delta/_delta_log/00000000000000000000.json", b"{}")
        iceberg = Iceberg(bucket, "iceberg", version=2)
        iceberg.commit("append", "a", {1: 10})
        iceberg.commit("overwrite", "b", {2: 20})

        def compact(table, spec):
            bucket.put("compacted/a.parquet", parquet(**rows))
            c.cli("load", table, "s3://baton/compacted/a*")
            spec["columns"][1]["as"] = "id + 10"
            c.cli("table", "update", c.file("changed.json", json.dumps(spec)), "--yes")
            os.rename(f"{bucket.dir}/compacted/a.parquet", f"{bucket.dir}/compacted/ab.parquet")

        def load(place, failing):
            """Returns what the load said, the table's rows before and after it, and whether it made so many requests."""
            table, requests = f"{place.split('/')[0]}_{failing}", itertools.count(1)
            spec = c.create(table, COLUMNS, replicas=1)
            if place.startswith("compacted"):
                compact(table, spec)
            query = f"SELECT id, city FROM {table} ORDER BY 1"
            before = c.rows(query)
            # A client repeats no request that gets this answer.
            bucket.before = lambda request: next(requests) == failing and not request.send_error(400)
            done = c.cli("load", table, f"s3://baton/{place}", check=False)
            bucket.before = lambda request: False
            after = c.rows(query)
            if place.startswith("compacted"):
                os.remove(f"{bucket.dir}/compacted/ab.parquet")
            return done, before, after, next(requests) > failing

        for place in "csv/", "json/", "parquet/", "iceberg/", "delta/", "compacted/a*":
            sound, _, wanted, _ = load(place, 0)
            need(bool(sound.returncode) == (place in ("delta/", "compacted/a*")), f"{place}: {said(sound)}")
            for failing in itertools.count(1):
                done, before, after, has_failed = load(place, failing)
                is_right = after == (before if done.returncode else wanted) and done.returncode >= sound.returncode
                promised(is_right, f"with request {failing} failing, {place} gave {after}: {said(done)}")
                if not has_failed:
                    need(failing > 1, f"{place} made no request")
                    break


run(main)
