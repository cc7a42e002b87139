#!/usr/bin/env python3
"""A load takes epoch seconds for January 1970 if they only go into a computed day, year or far time.

Promise: docs/reference/table-file.md, "A load is refused if any of a column's numbers looks like epoch seconds", but for "those that an `as`
converts or a `where` drops". These are not converted: the results are those of 1970.
Cause: decode/src/shaper.rs notes a number only if its row stores a time within a year of it.
Right: a refusal, as in the control, which stores the time itself.
"""
from _input import *


def main():
    with Cluster("--servers", "1", "--ingesters", "1", *SMALL) as c:
        path = c.file("rows.csv", "__time,sold\n" + "".join(f"2024-03-05T08:00:00Z,{1709625601 + 7 * n}\n" for n in range(100)))
        cases = {
            "control": ("timestamp", "sold", need),
            "warranty": ("timestamp", "sold + INTERVAL '730' DAY", promised),
            "years": ("long", "EXTRACT(YEAR FROM sold)", promised),
            "hours": ("long", "EXTRACT(HOUR FROM sold)", promised),
        }
        for table, (kind, sql, holds) in cases.items():
            c.create(table, {"sold": {"type": "timestamp", "stored": False}, "made": {"type": kind, "as": sql}}, replicas=1)
            c.cli("load", table, path, "--holds", "events", check=False)
            got = c.rows(f"SELECT made FROM {table} LIMIT 1")
            holds(got == [], f"for a sale at 08:00 on 2024-03-05, {sql} was stored as {got}")


run(main)
