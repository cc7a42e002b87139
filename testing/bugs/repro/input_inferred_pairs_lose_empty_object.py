#!/usr/bin/env python3
"""An inferred list of keys and values stores `{}` as null, and takes a wrapper off a value that only looks like OpenTelemetry's.

Promise: README, never silently wrong.
Cause: inference names any such list in `key_value_lists`, and crates/decode/src/key_values.rs reads all of those as OpenTelemetry's.
Right: the value is kept. A list that is OpenTelemetry's still becomes an object.
"""
from harness import *


def main():
    with Cluster("--servers", "1", "--ingesters", "1", "--threads", "2") as c:
        def stored(table, *values):
            pairs = [{"key": key, "value": value} for key, value in zip("ab", values)]
            c.cli("load", table, c.file("rows.ndjson", json.dumps({"__time": now_ms(), "x": pairs}) + "\n"))
            return json.dumps(c.rows(f"SELECT x FROM {table}")).replace("\\", "")

        need("intValue" not in stored("control", {"intValue": "7"}, {}), "OpenTelemetry's wrappers stay")
        promised("{}" in (got := stored("empty", 1, {})), f"an empty object was stored in {got}")
        promised("007" in (got := stored("alike", 1, {"intValue": "007"})), f"a plain object was stored in {got}")


run(main)
