#!/usr/bin/env python3
"""A long column that counts milliseconds since 2024 refuses next month's file, though all files are in one unit.

Promise: docs/guides/loading.md refuses a load only if the stored values "look like times in another unit".
Cause: `counts_of_long_columns` in import/src/doubts.rs takes whatever is computed from one time for a time. The difference to a constant is a
duration, whose size `Told::by` reads as seconds, and then as milliseconds.
Right: both files are loaded, as in the control without the constant. It needs pyarrow.
"""
import pyarrow as pa, pyarrow.parquet as pq
from _input import *

MARCH = 1709625601000


def main():
    with Cluster("--servers", "1", "--ingesters", "1", *SMALL) as c:

        def load(table, start):
            times = pa.array([start + n * HOUR for n in range(50)], pa.timestamp("ms"))
            pq.write_table(pa.table({"__time": times, "sent": times}), path := f"{c.dir}/rows.parquet")
            return c.cli("load", table, path, "--holds", "events", check=False)

        for table, sql, holds in ("control", "sent + 0", need), ("t", "sent - 1704067200000", promised), ("u", "-1704067200000 + sent", promised):
            c.create(table, {"sent": {"type": "long", "as": sql}}, replicas=1)
            need(load(table, MARCH).returncode == 0, "the first load failed")
            done = load(table, MARCH + 40 * DAY)
            holds(done.returncode == 0, f"with {sql}, a later file in the same unit got {done.stderr}")


run(main)
