#!/usr/bin/env python3
"""If Kafka's records have no timestamps, a lost merged file of ids is not rebuilt from the log, and the partition waits for an operator.

Promise: B3 and UP10: a lost tail is rebuilt while the log has its events, as 0.4.0 did here.
Cause: such records count as logged when they are read. `IdWindow::merge` in crates/catalog/src/id_window.rs keeps only the last input's `read_at`,
so `rebuild_ids` in crates/ingest/src/repair.rs finds another `oldest` time, and says that the events give other rows now.
Right: the partition reads on, and drops the repeats.
"""
import signal
from pathlib import Path

from _keys_kit import SMALL, Kafka, has_saved, send, status_of
from harness import Cluster, need, now_ms, promised, run

EVENTS = 30


def problem_after_loss(stamp):
    with Cluster(*SMALL) as c:
        kafka = Kafka(c)
        kafka.create("t")
        c.create("t", {"id": "long"}, dedupe={"by": ["id"], "within": "10m"}, source={"kafka": kafka.address, "topic": "t"})
        records = [(id, {"__time": now_ms(), "id": id}, stamp) for id in range(EVENTS)]
        for count, record in enumerate(records, 1):
            send(kafka, "t", [record])
            need(has_saved(c, "t", count), "an event was not saved")
        for node in c.role("ingester"):
            c.signal(node, signal.SIGKILL)
        for file in Path(c.dir, "c/deep/segments").iterdir():
            file.unlink()
        for node in c.role("ingester"):
            c.restart(node, wipe=True)
        send(kafka, "t", records)
        return None if has_saved(c, "t", 2 * EVENTS) else str(status_of(c, "t")["problem"])


def main():
    need(problem_after_loss({}) is None, "the control, with timestamps, did not read on")
    problem = problem_after_loss({"timestamp": -1})
    promised(problem is None, f"the partition does not read on: {problem}")


run(main)
