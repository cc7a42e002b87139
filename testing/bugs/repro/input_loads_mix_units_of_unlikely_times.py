#!/usr/bin/env python3
"""Two loads still store one time of Parquet as two numbers in a long column, if most of its times are before 1990 or are 9999-12-31.

Those are dates of birth, and the `valid_to` of rows that are still valid.

Promise: README, never silently wrong; docs/guides/loading.md, a load "is also refused if the column's stored values look like times in another unit".
Cause: `Unit::contradicted_by` in import/src/doubts.rs wants over half of the stored values in `LIKELY_TIMES`, 1990 to 2199.
Right: the second load fails. It needs pyarrow.
"""
import datetime
from harness import *


def main():
    import pyarrow, pyarrow.parquet

    with Cluster("--servers", "1", "--ingesters", "1", "--threads", "2") as c:
        for name, years in {"control": [2024, 2025], "born": [1975, 1984, 1995], "valid_to": [2024, 9999, 9999]}.items():
            c.create(name, {"t": "long"})
            for unit in "ms", "us":
                times = pyarrow.array([datetime.datetime(year, 12, 31) for year in years], pyarrow.timestamp(unit))
                pyarrow.parquet.write_table(pyarrow.table({"__time": [now_ms()] * len(years), "t": times}), path := f"{c.dir}/{unit}.parquet")
                c.cli("load", name, path, check=unit == "ms")
            values = [it for it, in c.rows(f"SELECT DISTINCT t FROM {name} ORDER BY 1")]
            (need if name == "control" else promised)(len(values) == len(set(years)), f"{name}: times of {years} were stored as {values}")


run(main)
