"""A staging folder is still loaded if its partition's value has an hour, or if it ends in `._COPYING_`. Its rows count again once it is renamed.

Promise: LD2 (docs/guides/loading.md): a folder stands for all its files but unfinished ones.
Cause: `is_unfinished` in crates/storage/src/lake.rs leaves a folder with `=` out only if its value has nothing but digits and hyphens.
Right: each row counts once.
"""
import os

from _connect_kit import SMALL, Bucket, lines
from _sql import control, right
from harness import Cluster, run

FOLDERS = ["dt=2026-01-02.tmp", "dt=2026-01-02T10.tmp", "dt=2026-01-02_10.inprogress", "dt=2026-01-02 10%3A00%3A00.tmp", "country=DE._COPYING_"]


def main():
    with Cluster(*SMALL) as c:
        bucket = Bucket(c)
        for number, folder in enumerate(FOLDERS):
            table, field = f"t{number}", folder.split("=")[0]
            c.create(table, {"amount": "long", field: "string"}, replicas=1)
            for amount, name in enumerate([f"{field}=1", folder]):
                bucket.put(f"{table}/{name}/0.json", lines([{"__time": f"2026-01-0{amount + 1}", "amount": amount}]))
            c.cli("load", table, f"s3://baton/{table}/", "--holds", "events")
            os.rename(f"{bucket.dir}/{table}/{folder}", f"{bucket.dir}/{table}/{folder.rsplit('.', 1)[0]}")
            c.cli("load", table, f"s3://baton/{table}/", "--holds", "events", check=False)
            (right if number else control)(c, f"SELECT COUNT(*), '{folder}' FROM {table}", [[2, folder]])


run(main)
