#!/usr/bin/env python3
"""Loads of Parquet give a long column, or what is computed from it, two units of time.

Promise: README, never silently wrong.
Cause: a long column took a time as a count in its file's unit, and a load could only compare the sizes of new and stored values.
Right: a column without a unit takes no times. One with a unit stores the same values from files in any unit. It needs pyarrow.
"""
import pyarrow as pa, pyarrow.parquet as pq
from _input import *

MARCH = 1709625601000
# In milliseconds: 2024, times of about 1970 and the year 1753. Then the years 1, 2999 and 9999, which nanoseconds cannot hold.
NEAR = [MARCH, MARCH + 900 * DAY, 31 * DAY, 34200000, -2000 * DAY, -6847804800000]
FAR = [-62135596800000, 32503593600000, 253402300799000 + 5 * HOUR]
FORMULAS = ["got - sent", "ABS(sent - got)", "(got - sent) / 1000", "LEAST(got - sent, 1000)", "sent - 1704067200000000", "sent % 86400000000",
            "sent / 1000", "COALESCE(sent, 0)", "sent - TIMESTAMP_TO_MILLIS(__time)", "CASE WHEN got - sent > 5000 THEN -1 ELSE got - sent END"]


def main():
    with Cluster("--servers", "1", "--ingesters", "1", *SMALL) as c:

        def loads(table, unit, starts, lasts, kind=None):
            def times(more):
                return pa.array([it + more for it in starts], pa.timestamp("ms")).cast(pa.timestamp(unit)).cast(kind or pa.timestamp(unit))

            pq.write_table(pa.table({"__time": [MARCH] * len(starts), "sent": times(0), "got": times(lasts)}), path := f"{c.dir}/rows.parquet")
            return c.cli("load", table, path, "--holds", "events", check=False).returncode == 0

        computed = {f"c{number}": {"type": "long", "as": sql} for number, sql in enumerate(FORMULAS)}
        for table, unit in ("control", {}), ("unsaid", {}), ("t", {"format": "epoch_us"}):
            c.create(table, {"sent": {"type": "long", **unit}, "got": {"type": "long", "stored": False, **unit}, **computed}, replicas=1)
        for unit, starts, lasts in ("ms", NEAR + FAR, 900), ("us", NEAR + FAR, 20), ("ns", NEAR, 1), ("ms", NEAR, 190000):
            need(loads("control", "us", starts, lasts, pa.int64()), "plain counts do not load")
            promised(not loads("unsaid", unit, starts, lasts), f"a column without a unit took times in {unit}")
            promised(loads("t", unit, starts, lasts), f"a column with a unit refused times in {unit}")
        stored, meant = (c.rows(f"SELECT * FROM {table} ORDER BY sent, c0") for table in ("t", "control"))
        promised(stored == meant, f"{meant} were stored as {stored}")


run(main)
