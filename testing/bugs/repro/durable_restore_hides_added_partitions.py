#!/usr/bin/env python3
"""After a restore, acknowledged events in partitions that the table gained since the backup are never counted, and nothing says so.

Promise: G7, docs/guides/catalog.md, "Streamed events are read again from the offsets in the backup, and count once. If the log no
longer has them, the partition stops and says so."
Cause: the number of built-in partitions comes only from the table file (`Table::grow` in catalog/src/table.rs), which the restore
takes back. Kafka's are found again by `discover`. `release_unknown` in coordinator/src/partitions/mod.rs lists the log's partitions,
but looks only for unknown tables, so the events of a known table's unknown partitions are neither read, nor reported, nor released.
Right: the table reads every partition that the log has for it, or at least the status names those that it does not read.
"""
from _durable import *


def attempt(adds_partitions):
    with Cluster(*SMALL) as c:
        table = c.create("t", {"n": "long"}, source={"partitions": 2 if adds_partitions else 4})
        c.append("t", events(0, 100))
        need(until(lambda: count(c) == 100), "the first events do not count")
        back_up(c)
        table["source"]["partitions"] = 4
        c.cli("table", "update", c.file("t.json", json.dumps(table)))
        for number in range(4):
            c.append("t", events(100 + 100 * number, 100), number)
        need(until(lambda: count(c) == 500), "the later events do not count")
        need(restore(c).returncode == 0, "the takeover failed")
        need(until(lambda: (count(c) or 0) >= 300, 60), "the restored cluster reads nothing again")
        is_said = lambda: (it := status_of(c)).get("problem") or any(p["state"] == "stopped" for p in it.get("partitions", [])) or c.call("/v1/status")[1].get("problems")
        until(lambda: count(c) == 500 or is_said(), 20, 0.5)
        return count(c), is_said(), status_of(c).get("lag")


def main():
    need(attempt(False)[0] == 500, "the control lacks events")
    rows, said, lag = attempt(True)
    promised(rows == 500 or said, f"{rows} of 500 acknowledged events count after the restore, with a lag of {lag}, no stop and no problem")


run(main)
