#!/usr/bin/env python3
"""An export that another tool has rewritten is taken for events, so an `as` on its own column is applied a second time.

Promise: a load stores what the file says, or fails whole. docs/guides/loading.md admits this, and advises `--holds rows`.
Cause: such a file can be the same, byte for byte, as a file of the table's events (import/src/input/fields.rs).
Right: the rows are as they were, or the load is refused.
"""
from harness import *


def main():
    with Cluster("--threads", "2") as c:
        for name in ("t", "copy"):
            c.create(name, {"cost": {"type": "long", "as": "cost * 1000"}})
        c.load("t", [{"__time": now_ms(), "cost": 1}])
        c.cli("export", "SELECT * FROM t", exported := f"{c.dir}/t.ndjson")
        rewritten = [{**json.loads(line), "__time": now_ms()} for line in open(exported)]
        c.cli("load", "copy", c.file("rewritten.ndjson", "".join(json.dumps(row) + "\n" for row in rewritten)), check=False)
        promised((rows := c.rows("SELECT cost FROM copy")) in ([], [[1000]]), f"a cost of 1000 was loaded back as {rows}")


run(main)
