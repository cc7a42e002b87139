"""A folder such as `dt=2026-01-02.tmp` is loaded while it is written, and again once it has been renamed.

Promise: LD2 (docs/guides/loading.md): a folder stands for all its files but unfinished ones.
Cause: `is_unfinished` in crates/storage/src/lake.rs takes every folder with `=` for finished.
Right: each row counts once.
"""
import os

from _connect_kit import SMALL, Bucket, lines
from _sql import right
from harness import Cluster, run


def main():
    with Cluster(*SMALL) as c:
        bucket = Bucket(c)
        for amount, folder in enumerate(["dt=2026-01-01", "dt=2026-01-02.tmp"]):
            bucket.put(f"days/{folder}/0.json", lines([{"__time": folder[3:13], "amount": amount}]))
        c.cli("load", "t", "s3://baton/days/")
        right(c, "SELECT amount FROM t", [[0]])
        os.rename(f"{bucket.dir}/days/dt=2026-01-02.tmp", f"{bucket.dir}/days/dt=2026-01-02")
        c.cli("load", "t", "s3://baton/days/")
        right(c, "SELECT amount FROM t ORDER BY 1", [[0], [1]])


run(main)
