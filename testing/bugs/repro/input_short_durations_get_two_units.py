#!/usr/bin/env python3
"""A computed duration whose median is 1, such as whole seconds of requests that take a second or two, mixes the units of two loads of like durations.

Promise: README, never silently wrong; docs/guides/loading.md: a difference of two counts is refused "if it would be like the stored ones in another unit".
The known issue is only about durations that differ over fivefold. Here they are the same in each file.
Cause: `of_computed_columns` in crates/import/src/durations.rs drops a unit if the median stays when the counts are halved. `Spread::of` leaves out
zeros, so a median of 1 stays 1, though it is no bound, and the right unit is dropped.
Right: the file in microseconds is refused, as in the control, whose durations are ten times as long. It needs pyarrow.
"""
import pyarrow as pa, pyarrow.parquet as pq
from _input import *

MARCH = 1709625601000
# The formula, and the milliseconds that it gets from each file.
CASES = [
    ("(got - sent) / 1000", [12000, 15000, 19000, 25000, 31000]),
    ("(got - sent) / 1000", [1200, 1500, 1900, 2500, 3100]),
    ("got - sent", [1, 1, 1, 2, 3]),
    ("(got - sent) / 60000", [70000, 80000, 100000, 130000, 190000]),
]


def main():
    with Cluster("--servers", "1", "--ingesters", "1", *SMALL) as c:

        def load(table, start, lasts, unit, factor):
            times = lambda more: pa.array([(start + n * 1001 + more * it) * factor for n, it in enumerate(lasts * 20)], pa.timestamp(unit))
            pq.write_table(pa.table({"__time": times(0), "sent": times(0), "got": times(1)}), path := f"{c.dir}/rows.parquet")
            return c.cli("load", table, path, "--holds", "events", check=False)

        for number, (sql, lasts) in enumerate(CASES):
            count = {"type": "long", "stored": False}
            c.create(table := f"t{number}", {"sent": count, "got": count, "took": {"type": "double", "as": sql}}, replicas=1)
            need((done := load(table, MARCH, lasts, "ms", 1)).returncode == 0, f"the first load failed: {done.stderr}")
            before = c.rows(f"SELECT MAX(took) FROM {table}")
            load(table, MARCH + DAY, lasts, "us", 1000)
            after = c.rows(f"SELECT MAX(took) FROM {table}")
            (promised if number else need)(after == before, f"the same durations in microseconds take the greatest {sql} from {before} to {after}")


run(main)
