#!/usr/bin/env python3
"""A lost merged checkpoint is not rebuilt if it begins with a deletion, and its first value has a stray Kafka key.

Promise: B3: a lost tail is rebuilt while the log has its events.
Cause: the merge keeps what the first value showed of the Kafka keys, but the deletion was read before anything was known.
Right: the table answers again.
"""
import signal
from pathlib import Path

from _drivers_kit import ONE_OF_EACH
from _keys_kit import Kafka, create, has_saved, send, status_of
from harness import Cluster, need, promised, run, until

CHECKPOINTS = 24


def main():
    with Cluster(*ONE_OF_EACH, "--checkpoint-interval", "200ms", "--seal-lag", "200ms") as c:
        kafka = Kafka(c)
        kafka.create("t")
        create(c, "t", {"id": "long"}, key=["id"], replicas=1, chunk="1d", source={"kafka": kafka.address})
        for count, record in enumerate([(0, None), (99, {"id": 1}), *((id, {"id": id}) for id in range(2, CHECKPOINTS))], 1):
            send(kafka, "t", [record])
            need(has_saved(c, "t", count), "a record was not saved")
        [ingester] = c.role("ingester")
        c.signal(ingester, signal.SIGKILL)
        for file in Path(c.dir, "c/deep/segments").iterdir():
            file.unlink(missing_ok=True)
        c.restart(ingester, wipe=True)

        def has_all_rows():
            status, reply = c.call("/v1/sql", {"query": "SELECT COUNT(*) FROM t", "timeout_ms": 5_000})
            return status == 200 and reply["rows"] == [[CHECKPOINTS - 1]]

        promised(until(has_all_rows, 60, 1), f"the table does not answer: {status_of(c, 't').get('problem')}")


run(main)
