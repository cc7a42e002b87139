#!/usr/bin/env python3
"""An inferred list of keys and values stores `{"kvlistValue": {"values": [["b", 77]]}}` as `{}`.

Promise: README, never silently wrong.
Cause: `PairValue::of` in import/src/infer/profile.rs parsed each inner pair into a struct, which serde also fills from an array. The decoder
leaves out a pair that is no object.
Right: the value is kept, as in the control, which has OpenTelemetry's form.
"""
from harness import *


def main():
    with Cluster("--servers", "1", "--ingesters", "1", "--threads", "2") as c:
        for table, pair, holds in ("control", {"key": "b", "value": 77}, need), ("t", ["b", 77], promised):
            c.load(table, [{"__time": now_ms(), "x": [{"key": "a", "value": {"kvlistValue": {"values": [pair]}}}]}])
            holds("77" in (got := json.dumps(c.rows(f"SELECT x FROM {table}"))), f"the pair {pair} was stored in {got}")
        c.load("outer", [{"__time": now_ms(), "x": [{"key": "a", "value": 1}, ["b", 77]]}])
        promised("77" in (got := json.dumps(c.rows('SELECT x FROM "outer"'))), f"an outer pair that is an array was stored in {got}")


run(main)
