"""After an interval is replaced from an older snapshot of an Iceberg table, no load adds the later appends again.

Promise: docs/guides/lake.md: loading again adds what was appended, and any other change needs `--replace`.
Cause: `frees_objects` in crates/catalog/src/loaded_objects.rs keeps the files of a replaced interval as loaded, and both snapshots have the same markers.
Right: the next load adds the rows, or is refused.
"""
from _connect_kit import SMALL, Bucket, Iceberg, said
from harness import Cluster, need, promised, run


def main():
    with Cluster(*SMALL) as c:
        table = Iceberg(Bucket(c), "t", version=2)
        table.commit("append", "a", {1: 10})
        table.commit("append", "b", {2: 20})
        c.cli("load", "t", table.address)
        c.cli("load", "t", f"{table.address}metadata/00001-a.metadata.json", "--replace", "2020-01-01/2100-01-01")
        need(c.rows("SELECT id FROM t") == [[1]], "the older snapshot did not replace the rows")
        done, ids = c.cli("load", "t", table.address, check=False), c.rows("SELECT id FROM t ORDER BY id")
        promised(done.returncode != 0 or ids == [[1], [2]], f"the table has the ids {ids}: {said(done)}")


run(main)
