#!/usr/bin/env python3
"""A computed duration with a bound, such as `LEAST(.., 1000)`, refuses a later Parquet file in the same unit and with like durations.

Promise: docs/guides/loading.md: a load is refused if it would give a column another unit. The advice, to "write the files in the unit of the earlier
ones", cannot be followed, since they are, and no flag overrides it.
Cause: `Results::contradicted_by` in crates/import/src/durations.rs. In another unit every result is the bound or the placeholder, and that constant is
nearer to the stored median than the file's own median is. It assumed that such results are off by the size of a time.
Right: both loads succeed, as in the control, which has no bound. It needs pyarrow.
"""
import pyarrow as pa, pyarrow.parquet as pq
from _input import *

MARCH, TOOK = 1709625601000, "got - TIMESTAMP_TO_MILLIS(__time)"
# The formula, and the range of the durations in each file.
CASES = [
    (TOOK, (700, 1000), (300, 700)),
    (f"LEAST({TOOK}, 1000)", (700, 1000), (300, 700)),
    (f"CASE WHEN {TOOK} > 5000 THEN -1 ELSE {TOOK} END", (10, 50), (100, 200)),
    ("GREATEST(TIMESTAMP_TO_MILLIS(__time) - got, 1)", (-50, -10), (-200, -100)),
    (f"CASE WHEN {TOOK} BETWEEN 0 AND 60000 THEN {TOOK} ELSE -1 END", (10, 50), (100, 200)),
    (f"LEAST({TOOK}, 1000)", (900, 901), (300, 301)),
    (f"LEAST({TOOK}, 1000)", (700, 1000), (1, 3)),
    (f"LEAST({TOOK}, 900 + EXTRACT(SECOND FROM __time)::BIGINT)", (700, 1000), (300, 700)),
]


def main():
    with Cluster("--servers", "1", "--ingesters", "1", *SMALL) as c:

        def load(table, start, lasts):
            times = lambda more: pa.array([start + n * 1001 + more * it for n, it in enumerate(range(*lasts))], pa.timestamp("ms"))
            pq.write_table(pa.table({"__time": times(0), "got": times(1)}), path := f"{c.dir}/rows.parquet")
            return c.cli("load", table, path, "--holds", "events", check=False)

        for number, (sql, first, second) in enumerate(CASES):
            c.create(table := f"t{number}", {"got": {"type": "long", "stored": False}, "took": {"type": "long", "as": sql}}, replicas=1)
            need((done := load(table, MARCH, first)).returncode == 0, f"the first load failed: {done.stderr}")
            done = load(table, MARCH + DAY, second)
            (promised if number else need)(done.returncode == 0, f"{sql} refused a second file in milliseconds: {done.stderr.strip()}")


run(main)
