#!/usr/bin/env python3
"""An inferred list of keys and values stores `{"arrayValue": [1, 2]}` as `[]`.

Promise: README, never silently wrong.
Cause: `PairValue::of` in import/src/infer/profile.rs takes any lone member of that name for OpenTelemetry's wrapper, and decode/src/key_values.rs makes
an empty array of one that has no `values`.
Right: the elements are kept, as in the control, which has OpenTelemetry's form.
"""
from harness import *


def main():
    with Cluster("--servers", "1", "--ingesters", "1", "--threads", "2") as c:
        def stored(table, value):
            c.load(table, [{"__time": now_ms(), "x": [{"key": "a", "value": value}]}])
            return json.dumps(c.rows(f"SELECT x FROM {table}"))

        need("77" in stored("control", {"arrayValue": {"values": [{"intValue": "77"}]}}), "OpenTelemetry's array is lost")
        for number, value in enumerate([{"arrayValue": [77]}, {"array_value": ["77"]}, {"kvlistValue": {"b": 77}}]):
            promised("77" in (got := stored(f"t{number}", value)), f"{value} was stored in {got}")
            c.create(f"declared{number}", {"x": "json"}, source={"key_value_lists": ["x"]})
            promised("77" in (got := stored(f"declared{number}", value)), f"in a declared list, {value} was stored in {got}")


run(main)
