#!/usr/bin/env python3
"""Separate loads of Parquet silently give a long column that is computed as a duration two units.

Promise: README, never silently wrong. It is the rest of input_computed_offset_refuses_same_unit.
Cause: a long takes a timestamp as a count in the file's unit. `counts_of_long_columns` in import/src/doubts.rs told the unit of stored values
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

        def spans(table, unit, start, lasts):
            times = lambda more: pa.array([start + n * 61_001 + more * (10 + n) for n in range(20)], pa.timestamp("ms")).cast(pa.timestamp(unit))
            pq.write_table(pa.table({"__time": [MARCH] * 20, "sent": times(0), "got": times(lasts)}), path := f"{c.dir}/spans.parquet")
            return c.cli("load", table, path, "--holds", "events", check=False).returncode == 0

        cases = [
            ("long", "sent - 1704067200000000", "us", "ms"),
            ("long", "GREATEST(sent / 1000 - 1704067200, 0)", "ms", "ns"),
            ("long", "sent - TIMESTAMP_TO_MILLIS(__time)", "ms", "us"),
            ("long", "got - sent", "ms", "us"),
            ("long", "ABS(sent - got)", "ns", "us"),
            ("double", "(got - sent) / 1000.0", "us", "ms"),
            ("long", "sent % 86400000", "ms", "us"),
            ("long", "sent % 86400000000 / 3600000000", "us", "ns"),
        ]
        for number, (kind, sql, first, other) in enumerate(cases):
            unstored = {"type": "long", "stored": False}
            c.create(table := f"t{number}", {"sent": unstored, "got": unstored, "made": {"type": kind, "as": sql}}, replicas=1)
            need(spans(table, first, MARCH, 3), f"the first load failed for {sql}")
            promised(not spans(table, other, MARCH + 400 * DAY, 6), f"{sql} was computed from {first}, and then from {other}")
            promised(spans(table, first, MARCH + 900 * DAY, 200), f"{sql} refused later and longer spans in the same unit")


run(main)
