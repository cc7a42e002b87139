#!/usr/bin/env python3
"""Two loads store one and the same time of Parquet as two numbers in a long column, by the units of their files.

Promise: README, never silently wrong. It is what the fix of input_long_column_mixes_time_units.py left.
Cause: the units were compared only among the files of one load.
Right: the second load fails. Files in the column's own unit still load, and so do those that replace all its rows. It needs pyarrow.
"""
import datetime
from harness import *


def main():
    import pyarrow, pyarrow.parquet

    with Cluster("--servers", "1", "--ingesters", "1", "--threads", "2") as c:
        now = now_ms() // DAY * DAY

        def loads(table, unit, *flags):
            ends = pyarrow.array([datetime.datetime(2024, 3, 5)], pyarrow.timestamp(unit))
            pyarrow.parquet.write_table(pyarrow.table({"__time": [now], "ends": ends}), path := f"{c.dir}/{unit}.parquet")
            return c.cli("load", table, path, *flags, check=False).returncode == 0

        for first, second in [("ms", "us"), ("ns", "ms")]:
            c.create(first, {"ends": "long"})
            need(loads(first, first) and loads(first, first), "files of one unit do not load")
            loads(first, second)
            values = c.rows(f"SELECT DISTINCT ends FROM {first} ORDER BY 1")
            promised(len(values) == 1, f"separate loads stored one time as {values}")
            promised(loads(first, second, "--replace", f"{now}/{now + DAY}"), "a replacement of all rows was refused")


run(main)
