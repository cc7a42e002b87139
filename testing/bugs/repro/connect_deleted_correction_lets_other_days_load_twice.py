#!/usr/bin/env python3
"""An object is loaded again although rows of its first load are still there, if one day of it was corrected and then deleted.

Promise: LD15 (docs/guides/lake.md): each object is loaded once, and is forgotten only when all the time of its load is deleted.
Cause: in crates/catalog/src/loaded_objects.rs, a correction whose own time is deleted removes the object from those found, without
asking whether the earlier load has rows outside the time that was replaced.
Right: the object is left out or refused, as in 0.4.0, so that the first day counts once.
"""
from _connect_kit import SMALL, Bucket, lines, said
from harness import Cluster, need, promised, run

SECOND_DAY = "2026-01-02/2026-01-03"


def content(values):
    return lines({"__time": f"2026-01-0{day}T09:00", "v": value} for day, value in values.items())


def main():
    with Cluster(*SMALL) as c:
        bucket = Bucket(c)

        def counts_once(table, is_corrected):
            c.create(table, {"v": "long"})
            c.cli("load", table, bucket.put(f"{table}.json", content({1: 1, 2: 2})))
            if is_corrected:
                c.cli("load", table, bucket.put(f"{table}.json", content({2: 20})), "--replace", SECOND_DAY)
            c.cli("table", "delete", table, "--interval", SECOND_DAY, "--yes")
            done = c.cli("load", table, bucket.put(f"{table}.json", content({1: 1, 2: 2})), check=False)
            [[count]] = c.rows(f"SELECT COUNT(*) FROM {table} WHERE v = 1")
            return count == 1, f"the first day's row is there {count} times: {said(done)}"

        need(*counts_once("plain", False))
        promised(*counts_once("corrected", True))


run(main)
