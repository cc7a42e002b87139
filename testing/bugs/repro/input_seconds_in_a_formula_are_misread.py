#!/usr/bin/env python3
"""A load takes epoch seconds for January 1970 if they only go into a computed day, year or far time.

Promise: docs/reference/table-file.md, "A load is refused if any of a column's numbers looks like epoch seconds", but for "those that an `as`
converts or a `where` drops". These are not converted: the results are those of 1970.
Cause: decode/src/shaper.rs noted a number only if its row stores a time within a year of it.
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
            "text": ("string", "TIME_FORMAT(sold, 'yyyy-MM')", promised),
            "millis": ("long", "TIMESTAMP_TO_MILLIS(sold)", promised),
            "seconds": ("long", "TIMESTAMP_TO_MILLIS(sold) / 1000 * 1000", promised),
            "age": ("long", "TIMESTAMPDIFF(DAY, sold, __time)", promised),
            "late": ("boolean", "sold > __time", promised),
            "recent": ("boolean", "sold > TIMESTAMP '2020-01-01'", promised),
            "latest": ("timestamp", "GREATEST(sold, __time)", promised),
            "guarded": ("long", "EXTRACT(YEAR FROM CASE WHEN sold > TIMESTAMP '1970-01-01' THEN sold END)", promised),
        }
        for table, (kind, sql, holds) in cases.items():
            c.create(table, {"sold": {"type": "timestamp", "stored": False}, "made": {"type": kind, "as": sql}}, replicas=1)
            c.cli("load", table, path, "--holds", "events", check=False)
            got = c.rows(f"SELECT made FROM {table} LIMIT 1")
            holds(got == [], f"for a sale at 08:00 on 2024-03-05, {sql} was stored as {got}")

        def loaded(table, columns, **more):
            c.create(table, {"sold": {"type": "timestamp", "stored": False}, **columns}, replicas=1, **more)
            return c.cli("load", table, path, "--holds", "events", check=False).returncode == 0

        step = lambda kind, sql: {"step": {"type": kind, "as": sql, "stored": False}}
        year = lambda sql: {"made": {"type": "long", "as": f"EXTRACT(YEAR FROM {sql})"}}
        promised(not loaded("chain", step("timestamp", "DATE_TRUNC('day', sold)") | year("step")), "a year of 1970 was stored in two steps")
        promised(not loaded("kept", {}, source={"where": "sold < TIMESTAMP '2020-01-01'"}), "sales of 2024 were kept as those before 2020")

        count_of, is_early = "TIMESTAMP_TO_MILLIS(sold)", "sold < TIMESTAMP '1971-01-01'"
        right = {
            "product": year(f"MILLIS_TO_TIMESTAMP({count_of} * 1000)"),
            "function": year(f"TO_TIMESTAMP({count_of})"),
            "added": year(f"TIMESTAMPADD(SECOND, {count_of}, TIMESTAMP '1970-01-01')"),
            "steps": step("long", count_of) | year("MILLIS_TO_TIMESTAMP(1000 * step)"),
            "choice": year(f"CASE WHEN {is_early} THEN TO_TIMESTAMP({count_of}) ELSE sold END") | {"early": {"type": "boolean", "as": is_early}},
            "replaced": {"made": {"type": "timestamp", "as": f"CASE WHEN {is_early} THEN __time ELSE sold END"}},
            "dropped": year(f"CASE WHEN NOT {is_early} THEN sold END"),
            "present": {"made": {"type": "boolean", "as": "sold IS NOT NULL"}},
        }
        for name, columns in right.items():
            millis = {"sold": {"type": "timestamp", "format": "epoch_ms", "stored": False}}
            promised(loaded(f"right_{name}", millis | columns), f"seconds were refused for {columns}")


run(main)
