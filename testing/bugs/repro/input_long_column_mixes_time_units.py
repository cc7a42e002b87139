#!/usr/bin/env python3
"""In a long column, one and the same time of Parquet is stored as three numbers, by the unit of its file.

Promise: docs/guides/loading.md: Parquet's "Timestamps are cut to milliseconds"; README, never silently wrong. It is the bug of
input_protobuf_timestamp_changes_unit.py in another format. Other writers use nanoseconds or microseconds,
and `baton export` milliseconds, so one folder easily has several.
Cause: crates/decode/src/cell.rs, `Input::convert`: `(ColumnType::Long, Value::Time(count, _))` takes the count and drops its unit.
Right: equal times are stored as equal numbers, or the load fails. It needs pyarrow.
"""
import datetime
from harness import *


def main():
    import pyarrow, pyarrow.parquet

    with Cluster("--servers", "1", "--ingesters", "1", "--threads", "2") as c:
        files = [f"{c.dir}/{unit}.parquet" for unit in ("ms", "us", "ns")]
        for path, unit in zip(files, ("ms", "us", "ns")):
            ends = pyarrow.array([datetime.datetime(2024, 3, 5)], pyarrow.timestamp(unit))
            pyarrow.parquet.write_table(pyarrow.table({"__time": [now_ms()], "ends": ends}), path)

        def stored(kind):
            c.create(kind + "s", {"ends": kind})
            c.cli("load", kind + "s", *files, check=False)
            return c.rows(f"SELECT DISTINCT ends FROM {kind}s ORDER BY 1")

        need(len(stored("timestamp")) == 1, "the files do not have one time")
        values = stored("long")
        promised(len(values) <= 1, f"one load stored one time as {values}")


run(main)
