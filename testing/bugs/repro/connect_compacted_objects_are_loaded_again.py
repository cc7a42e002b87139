"""If a folder's owner compacts or rewrites loaded objects under new names, as Spark does, the next hourly load silently counts their rows twice.

Baton cannot tell that from old objects that expired while new ones came, and it keeps only hashes of names. But the guide advises
the hourly load, promises to refuse changed objects, and does not name this case.
Promise: LD15 (docs/guides/lake.md): "you can load a growing folder every hour. If such an object has changed, the load is refused."
Cause: `leave_out_loaded` in crates/cli/src/load/objects.rs asks only about the objects that are there, and never misses a loaded one.
Right: the load is refused, or leaves the compacted rows out.
"""
import os

from _connect_kit import SMALL, Bucket, lines, said
from harness import Cluster, need, promised, run


def main():
    with Cluster(*SMALL) as c:
        bucket = Bucket(c)
        rows = [{"__time": "2026-01-01", "amount": amount} for amount in [1, 10]]
        for number, row in enumerate(rows):
            bucket.put(f"sales/part-{number}.json", lines([row]))
            c.cli("load", "t", "s3://baton/sales/")
        need(c.rows("SELECT SUM(amount) FROM t") == [[11]], "a growing folder does not load once")
        bucket.put("sales/part-all.json", lines(rows))
        for number in range(len(rows)):
            os.remove(f"{bucket.dir}/sales/part-{number}.json")
        done = c.cli("load", "t", "s3://baton/sales/", check=False)
        total = c.rows("SELECT SUM(amount) FROM t")
        promised(total == [[11]], f"the folder's amounts sum to 11, and the table's to {total}: {said(done)}")


run(main)
