#!/usr/bin/env python3
"""Separate loads of Parquet silently give a long column that is computed as a duration two units.

Promise: README, never silently wrong. It is the rest of input_computed_offset_refuses_same_unit.
Cause: a long takes a timestamp as a count in the file's unit. `counts_of_long_columns` in import/src/doubts.rs tells the unit of stored values
by their size, which says nothing for a duration.
Right: the second load is refused, as in the control, whose column is the time itself. Or both rows have one value. It needs pyarrow.
"""
import pyarrow as pa, pyarrow.parquet as pq
from _input import *

MARCH = 1709625601000


def main():
    with Cluster("--servers", "1", "--ingesters", "1", *SMALL) as c:

        def load(table, unit):
            times = lambda millis: pa.array([millis], pa.timestamp("ms")).cast(pa.timestamp(unit))
            pq.write_table(pa.table({"__time": times(MARCH), "sent": times(MARCH)}), path := f"{c.dir}/{unit}.parquet")
            return c.cli("load", table, path, "--holds", "events", check=False)

        for table, sql, holds in ("control", "sent + 0", need), ("t", "sent - 1704067200000", promised):
            c.create(table, {"sent": {"type": "long", "as": sql}}, replicas=1)
            need((done := load(table, "ms")).returncode == 0, f"the first load failed: {done.stderr}")
            load(table, "us")
            values = c.rows(f"SELECT DISTINCT sent FROM {table} ORDER BY 1")
            holds(len(values) == 1, f"{sql} of the same times in two files was stored as {values}")


run(main)
