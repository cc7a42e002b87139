#!/usr/bin/env python3
"""With `--seal-rows 1`, a partition whose only new record is a dropped repeat is not handed off for a whole chunk (K35).

Cause: `seal` in crates/ingest/src/policy.rs counts only stored rows.
Right: it is handed off as soon as one with a row.
"""
from _keys_kit import SMALL
from harness import Cluster, need, now_ms, promised, run, until


def main():
    with Cluster(*SMALL, "--seal-lag", "1s", "--seal-rows", "1") as c:
        c.create("t", {"id": "long"}, dedupe={"by": ["id"], "within": "1h"}, source={"partitions": 1})
        for records, check in ((1, need), (2, promised)):
            c.append("t", [{"__time": now_ms(), "id": 1}])
            is_cut = lambda records=records: c.call("/v1/tables/t/offsets")[1]["0"]["cut"] == records
            check(until(is_cut, 60), f"record {records} was not handed off")


run(main)
