"""A table whose key is `CAST(text AS TIMESTAMP(3))` rejects every event whose text has microseconds, though that cast asks to drop them.

Promise: docs/guides/changing-rows.md: only finer digits in a key are rejected. 0.4.0 stores these events, and so does `TIMESTAMP(0)` or `DATE_TRUNC`.
Cause: the cast compiles to a plain `to_timestamp`, through which `nanos_of` in crates/decode/src/nanos.rs takes the text's digits.
Right: the events are stored.
"""
from _drivers_kit import ONE_OF_EACH
from _keys_kit import create, has_saved
from _sql import control, right
from harness import Cluster, need, run


def main():
    with Cluster(*ONE_OF_EACH) as c:
        for check, table, key in (control, "cut", "DATE_TRUNC('millisecond', CAST(w AS TIMESTAMP))"), (right, "t", "CAST(w AS TIMESTAMP(3))"):
            create(c, table, {"w": "string", "k": {"type": "timestamp", "as": key}}, key=["k"], replicas=1, source={"partitions": 1})
            c.append(table, [{"w": f"2026-01-01 10:00:0{second}.123456"} for second in range(3)])
            need(has_saved(c, table, 3), "the events were not saved")
            check(c, f"SELECT COUNT(*) FROM {table}", [[3]])


run(main)
