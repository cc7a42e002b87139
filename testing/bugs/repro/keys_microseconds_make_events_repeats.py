#!/usr/bin/env python3
"""With a timestamp in `dedupe.by`, an event is dropped as the repeat of another that is some microseconds apart.

Promise: DD1 (docs/guides/deduplication.md): a row is dropped only if an earlier one had the same id.
Cause: the id was made of the time's milliseconds.
Right: each event counts once, however its time is written. A key refuses such a time, and the advice in the refusal works.
"""
import json

from _drivers_kit import ONE_OF_EACH
from _keys_kit import create, has_saved
from harness import Cluster, need, promised, run, until


def main():
    with Cluster(*ONE_OF_EACH) as c:
        c.create("t", {"sensor": "long"}, dedupe={"by": ["sensor", "__time"], "within": "1h"})
        times = [f"2026-01-01T10:00:00.000{n:03}Z" for n in range(50)] + [1767261600 * 10**6 + n for n in range(50)]
        lines = "".join(json.dumps({"__time": time, "sensor": 1}) + "\n" for time in times)
        need(until(lambda: c.call("/v1/tables/t/events?producer=p&sequence=0", lines.encode())[0] == 200), "the append failed")
        need(has_saved(c, "t", 100), "the events were not saved")
        promised((count := c.rows("SELECT COUNT(*) FROM t")[0][0]) == 50, f"50 events that were sent twice count as {count}")

        file = c.file("events.json", lines)
        create(c, "exact", {"__time": "timestamp"}, key=["__time"])
        refusal = c.cli("load", "exact", file, check=False)
        promised(refusal.returncode and "MILLIS_TO_TIMESTAMP(TIMESTAMP_TO_MILLIS(" in refusal.stderr, f"the load said: {refusal.stderr}")
        create(c, "cut", {"__time": {"type": "timestamp", "as": "MILLIS_TO_TIMESTAMP(TIMESTAMP_TO_MILLIS(__time))"}}, key=["__time"])
        promised(c.cli("load", "cut", file, "--holds", "events", check=False).returncode == 0, "the advice did not end the refusal")


run(main)
