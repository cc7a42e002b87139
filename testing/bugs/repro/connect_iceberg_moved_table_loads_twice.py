"""An Iceberg table loads all its rows a second time after it was copied to another prefix, or given a new location and compacted.

Its `table-uuid` is the same throughout.
Promise: LD16 (docs/guides/lake.md): "Loading again adds what was appended. After any other change, you need `--replace`."
Cause: `TableMetadata::name` in crates/import/src/iceberg/metadata.rs knows a table by its location, and `of` in
crates/cli/src/load/objects.rs its files by where they are found. So a copy has the same marker and all new files, and a new location no marker.
Right: the load adds only what was appended, or is refused.
"""
import shutil

from _connect_kit import SMALL, Bucket, Iceberg
from harness import Cluster, need, promised, run


def total(c, name, address):
    c.cli("load", name, address, check=False)
    return c.rows(f"SELECT SUM(amount) FROM {name}")[0][0]


def loaded(c, bucket, name):
    table = Iceberg(bucket, name, 2)
    table.commit("append", "a", {1: 1})
    table.commit("append", "b", {2: 10})
    need(total(c, name, table.address) == 11, "the table does not load")
    return table


def main():
    with Cluster(*SMALL) as c:
        bucket = Bucket(c)
        table = loaded(c, bucket, "control")
        need(total(c, "control", table.address) == 11, "a table that stays in its place loads twice")
        table.commit("replace", "c", {1: 1, 2: 10})
        need(total(c, "control", table.address) == 11, "a table that is compacted in its place loads twice")

        loaded(c, bucket, "copied")
        shutil.copytree(f"{bucket.dir}/copied", f"{bucket.dir}/new/copied")
        got = total(c, "copied", "s3://baton/new/copied/")
        promised(got == 11, f"the amounts sum to 11, and after a load of the table's copy to {got}")

        table = loaded(c, bucket, "relocated")
        table.name = "new/relocated"
        table.address = "s3://baton/new/relocated/"
        table.commit("replace", "c", {1: 1, 2: 10})
        got = total(c, "relocated", table.address)
        promised(got == 11, f"the amounts sum to 11, and after a new location and a compaction to {got}")


run(main)
