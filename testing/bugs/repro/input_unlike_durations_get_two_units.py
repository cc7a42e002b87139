#!/usr/bin/env python3
"""Separate loads of Parquet give a difference of two times two units, if the later file's durations are also far shorter or longer.

Promise: README, never silently wrong. It is the rest of input_durations_get_two_units.
Cause: a column records no unit, so import/src/durations.rs can only compare the sizes of the results with those of the stored ones.
Right: the second load is refused, as in the control, whose durations are alike. Or both rows are in one unit. It needs pyarrow.
"""
import pyarrow as pa, pyarrow.parquet as pq
from _input import *

MARCH = 1709625601000


def main():
    with Cluster("--servers", "1", "--ingesters", "1", *SMALL) as c:

        def load(table, unit, lasts):
            times = lambda millis: pa.array([millis], pa.timestamp("ms")).cast(pa.timestamp(unit))
            pq.write_table(pa.table({"__time": times(MARCH), "sent": times(MARCH), "got": times(MARCH + lasts)}), path := f"{c.dir}/rows.parquet")
            return c.cli("load", table, path, "--holds", "events", check=False)

        for table, lasts, holds in ("control", 800, need), ("t", 20, promised):
            unstored = {"type": "long", "stored": False}
            c.create(table, {"sent": unstored, "got": unstored, "took": {"type": "long", "as": "got - sent"}}, replicas=1)
            need((done := load(table, "ms", 900)).returncode == 0, f"the first load failed: {done.stderr}")
            load(table, "us", lasts)
            values = c.rows(f"SELECT took FROM {table}")
            holds(max(values) == [900], f"900 ms and {lasts} ms were stored as {values}")


run(main)
