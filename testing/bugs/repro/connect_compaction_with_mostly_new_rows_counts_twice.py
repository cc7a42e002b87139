"""A day's first hour is loaded, and all 24 are then compacted into one object. For about one day in four, the next load counts that hour twice.

Promise: docs/guides/lake.md: after you rename or compact loaded objects, "a plain load of the same address is refused".
Cause: `keep_least` in crates/segment/src/rows/least.rs keeps 32 hashes of a new object, and only those are compared with the table's marks.
Right: the load is refused, or leaves the loaded rows out.
"""
import os

from _connect_kit import SMALL, Bucket, lines
from harness import Cluster, need, promised, run


def events(day, hours):
    return lines({"__time": f"2026-01-{day:02}T{hour:02}:00:00Z", "id": it} for hour in range(hours) for it in range(100))


def main():
    with Cluster(*SMALL) as c:
        bucket = Bucket(c)
        for table, hours, days, check in ("control", 2, 2, need), ("t", 24, 12, promised):
            c.create(table, {"id": "long"})
            for day in range(1, days + 1):
                folder = f"{table}/{day}"
                bucket.put(f"{folder}/00.json", events(day, 1))
                c.cli("load", table, f"s3://baton/{folder}/")
                os.remove(f"{bucket.dir}/{folder}/00.json")
                bucket.put(f"{folder}/day.json", events(day, hours))
                c.cli("load", table, f"s3://baton/{folder}/", check=False)
            doubled = c.rows(f"SELECT __time FROM {table} GROUP BY 1 HAVING COUNT(*) > 100")
            check(not doubled, f"in {len(doubled)} of {days} days, the first hour counts twice")


run(main)
