"""A folder such as `country=DE.tmp` is loaded while it is written, and again once it has been renamed.

Promise: LD2 (docs/guides/loading.md): a folder stands for all its files but unfinished ones.
Cause: `is_unfinished` in crates/storage/src/lake.rs cannot tell such an ending from a part of the value, and the load guessed.
Right: the load is refused until the folder has been renamed, or the command names it.
"""
import os

from _connect_kit import SMALL, Bucket, lines, said
from _sql import right
from harness import Cluster, promised, run


def main():
    with Cluster(*SMALL) as c:
        bucket = Bucket(c)
        for table, place in ("remote", "s3://baton/remote"), ("here", f"{bucket.dir}/here"):
            c.create(table, {"country": "string"})
            for folder in "country=FR", "country=DE.tmp":
                bucket.put(f"{table}/{folder}/0.json", lines([{"__time": "2026-01-01"}]))
            done = c.cli("load", table, f"{place}/", check=False)
            promised(done.returncode and "country=DE.tmp" in done.stderr, f"the folder was taken for finished: {said(done)}")
            c.cli("load", table, f"{place}/", f"{place}/country=DE.tmp/")
            right(c, f"SELECT country FROM {table} ORDER BY 1", [["DE.tmp"], ["FR"]])
            os.rename(f"{bucket.dir}/{table}/country=DE.tmp", f"{bucket.dir}/{table}/country=DE")
            c.cli("load", table, f"{place}/", "--replace", "all")
            right(c, f"SELECT country FROM {table} ORDER BY 1", [["DE"], ["FR"]])


run(main)
