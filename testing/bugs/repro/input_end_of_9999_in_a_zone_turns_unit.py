#!/usr/bin/env python3
"""One "no end" of 9999-12-31 23:59:59 in a zone west of UTC makes a long column of milliseconds refuse milliseconds, and take microseconds.

Promise: docs/guides/loading.md, a load is refused if the column's stored values look like times in another unit; README, never silently wrong.
Cause: that time is some hours past `Interval::ALL`, so as microseconds it is just past `NEAR_1970`. `Told::by` in import/src/doubts.rs is then sure
of microseconds, and lets that one value outweigh all others.
Right: the same file can be loaded again, and microseconds are refused, as in the control in UTC. It needs pyarrow.
"""
import pyarrow as pa, pyarrow.parquet as pq
from _input import *

TIMES, END = [1709625601000 + n * DAY for n in range(50)], 253402300799000


def main():
    with Cluster("--servers", "1", "--ingesters", "1", *SMALL) as c:

        def loads(table, counts, unit):
            columns = {"__time": pa.array([TIMES[0]] * len(counts), pa.timestamp("ms")), "valid_to": pa.array(counts, pa.timestamp(unit))}
            pq.write_table(pa.table(columns), path := f"{c.dir}/rows.parquet")
            return c.cli("load", table, path, check=False).returncode == 0

        for table, end, holds in ("control", END, need), ("t", END + 5 * HOUR, promised):
            c.create(table, {"valid_to": "long"}, replicas=1)
            need(loads(table, TIMES + [end], "ms"), "the first load failed")
            holds(loads(table, TIMES + [end], "ms"), f"beside {end}, a second load in the same unit was refused")
            holds(not loads(table, [time * 1000 for time in TIMES], "us"), f"beside {end}, microseconds were loaded after milliseconds")


run(main)
