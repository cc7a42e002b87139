#!/usr/bin/env python3
"""Beside a file of doubles, a load into a new table rounds a large id beyond row 1,000 of a Parquet file without statistics, and says nothing.

Promise: docs/guides/loading.md, "Whole numbers that a double would round, beside other numbers" become a `string` or a `long`.
Cause: inference in crates/import/src/infer looks for such numbers only in Parquet's first 1,000 rows and in its statistics of int64.
Right: the id is stored as it is, as in the control, whose file has statistics, or the load is refused. It needs pyarrow.
"""
from harness import *

LARGE = 2**60 + 1


def main():
    import pyarrow, pyarrow.parquet

    with Cluster("--servers", "1", "--ingesters", "1", "--threads", "2") as c:

        def parquet(name, ids, **options):
            pyarrow.parquet.write_table(pyarrow.table({"__time": [now_ms()] * len(ids), "id": ids}), f"{c.dir}/{name}.parquet", **options)
            return f"{c.dir}/{name}.parquet"

        for table, has_statistics, judge in ("control", True, need), ("t", False, promised):
            ids = parquet("ids", [1] * 2000 + [LARGE], write_statistics=has_statistics)
            done = c.cli("load", table, ids, parquet("doubles", [7.0, None]), check=has_statistics)
            if done.returncode == 0:
                stored = [str(id) for id, in c.rows(f"SELECT DISTINCT id FROM {table}")]
                judge(str(LARGE) in stored, f"{table}: {LARGE} is not among the stored {stored}, and the load said: {done.stderr}")


run(main)
