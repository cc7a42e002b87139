#!/usr/bin/env python3
"""A long column that takes a small correction from a time, such as `sent - skew`, mixes milliseconds and microseconds of two loads.

Promise: docs/guides/loading.md, a load is refused if a column's stored values look like times in another unit. "A column that is computed from one
such count is compared by its results, unless those are durations." These results are times.
Cause: `makes_a_duration` in import/src/doubts.rs takes every subtraction of a column, or of more than 100 s in microseconds, for a duration.
Right: the second load is refused, as in the control, which adds the correction. It needs pyarrow.
"""
import pyarrow as pa, pyarrow.parquet as pq
from _input import *

TIMES = [1709625601001 + n * HOUR for n in range(50)]


def main():
    with Cluster("--servers", "1", "--ingesters", "1", *SMALL) as c:
        for table, sql, holds in ("control", "sent + skew", need), ("t", "sent - skew", promised), ("u", "sent - 3600000000", promised):
            c.create(table, {"skew": "long", "sent": {"type": "long", "as": sql}}, replicas=1)
            for unit, factor in ("us", 1000), ("ms", 1):
                sent = pa.array([it * factor for it in TIMES], pa.timestamp(unit))
                pq.write_table(pa.table({"__time": pa.array(TIMES, pa.timestamp("ms")), "skew": [5] * 50, "sent": sent}), path := f"{c.dir}/rows.parquet")
                c.cli("load", table, path, "--holds", "events", check=unit == "us")
            (least, greatest), = c.rows(f"SELECT MIN(sent), MAX(sent) FROM {table}")
            holds(greatest < 2 * least, f"with {sql}, the same times are stored as {least} and {greatest}")


run(main)
