#!/usr/bin/env python3
"""An export whose times were turned into numbers is taken for events if no value shows that it has been computed.

Promise: a load stores what the file says, or fails whole. docs/guides/loading.md admits this, and advises `--holds rows`.
Cause: such a file is the same, byte for byte, as the plainest file of the table's events (import/src/doubts.rs).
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


run(main)
