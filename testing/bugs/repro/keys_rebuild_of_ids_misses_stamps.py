#!/usr/bin/env python3
"""A lost file of ids is rebuilt without some of its records' timestamps, so the partition stops, or a repeat counts twice.

Promise: B3 and DD1: a lost tail is rebuilt while the log has its events, and crashes change nothing of what is dropped.
Cause: a rebuild missed a run of equal stamps that began before the file, and the stamps of checkpoints without rows.
Right: the partition reads on, and drops the repeats.
"""
import signal
from pathlib import Path

from _keys_kit import SMALL, Kafka, has_saved, send, status_of
from harness import Cluster, need, now_ms, promised, run, time, until

MINUTE = 60_000


def count_after_loss(seal_lag, checkpoints, repeats):
    """An event is its id and its stamp. One without an id is rejected."""
    with Cluster(*SMALL, "--servers", "1", "--merged-checkpoints", "2", "--seal-lag", seal_lag) as c:
        kafka, sent = Kafka(c), 0
        kafka.create("t")
        c.create("t", {"id": "long"}, replicas=1, dedupe={"by": ["id"], "within": "1h"}, source={"kafka": kafka.address})

        def is_read(events):
            nonlocal sent
            sent += len(events)
            value = lambda id: b"no event" if id is None else {"__time": now_ms(), "id": id}
            send(kafka, "t", [(id, value(id), {"timestamp": stamp}) for id, stamp in events])
            return has_saved(c, "t", sent)

        for events in checkpoints:
            need(is_read(events), "an event was not saved")
        time.sleep(5)
        for node in c.role("ingester"):
            c.signal(node, signal.SIGKILL)
        for file in Path(c.dir, "c/deep/segments").iterdir():
            file.unlink()
        for node in c.role("ingester"):
            c.restart(node, wipe=True)
        promised(is_read(repeats), f"the partition does not read on: {status_of(c, 't')['problem']}")
        # The lost checkpoints are rebuilt beside the reading, and a query fails until they are. Its first answer is judged.
        answer = until(lambda: (got := c.sql("SELECT COUNT(*) FROM t"))[0] == 200 and got[1], 60)
        need(promised(answer, f"the lost rows are not rebuilt: {status_of(c, 't')['problem']}"), "no answer")
        return answer["rows"][0][0]


def main():
    start = now_ms() - 300 * MINUTE
    # The late event keeps its own stamp. Each side of the window's edge has its own run, since one copy could be dropped for the other.
    rejected = [(None, start + minutes * MINUTE) for minutes in range(1, 11)]
    for minutes, events in (60, 2), (61, 3):
        count = count_after_loss("20m", [[(0, start)], rejected, [(1, start)]], [(1, start + minutes * MINUTE)])
        promised(count == events, f"after checkpoints without rows, {events} events count as {count}")
    # All the checkpoints become one, and their ids stay in three files.
    alike = [(id, start) for id in range(7)]
    count = count_after_loss("1s", [[event] for event in alike], alike)
    promised(count == 7, f"7 events with one stamp count as {count}")


run(main)
