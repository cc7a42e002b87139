#!/usr/bin/env python3
"""An export whose times were turned into numbers is taken for events if no value shows that it has been computed.

Promise: a load stores what the file says, or fails whole.
Cause: such a file was the same, byte for byte, as the plainest file of the table's events (import/src/doubts.rs).
Right: the rows are as they were, or the load is refused.
"""
from harness import *


def main():
    with Cluster("--threads", "2") as c:
        for name in ("t", "copy"):
            c.create(name, {"n": {"type": "long", "as": "n + 1"}})
        c.load("t", [{"__time": now_ms(), "n": 1}])
        c.cli("export", "SELECT TIMESTAMP_TO_MILLIS(__time) AS __time, n FROM t", exported := f"{c.dir}/t.ndjson")
        c.cli("load", "copy", exported, check=False)
        promised((rows := c.rows("SELECT n FROM copy")) in ([], [[2]]), f"an n of 2 was loaded back as {rows}")

        millis = "TIMESTAMP_TO_MILLIS(__time)"
        for ending in "ndjson", "csv", "parquet":
            for number, columns in enumerate([f"{millis} AS __time, n", f"n, 5 AS more, {millis} AS __time", f"{millis} AS __time, n + 1 AS n"]):
                c.create(name := f"{ending}{number}", {"n": {"type": "long", "as": "n + 1"}})
                c.cli("export", f"SELECT {columns} FROM t", exported := f"{c.dir}/{name}.{ending}")
                promised(c.cli("load", name, exported, check=False).returncode != 0, f"{columns} in {ending} was taken for events")
                c.cli("load", name, exported, "--holds", "rows")
                promised((rows := c.rows(f"SELECT n FROM {name}")) == [[3 if "+" in columns else 2]], f"{columns} in {ending} gave {rows}")


run(main)
