#!/usr/bin/env python3
"""After a restore, a topic that was begun since the backup silently lacks the saved events that Kafka's retention has removed.

Promise: BK3 (docs/guides/catalog.md): events are read again "if the log still has them. Otherwise the partition stops and says so."
Cause: with the default `start`, no `start_offsets` are logged, so the repeat takes the table to be younger than the records that
are gone (`starts_late` in coordinator/src/partitions/topics.rs). The same goes for a topic that an update added.
Right: the partition stops, as that of the control does, whose table is in the backup.
Needs the Python package confluent-kafka.
"""
import re
from pathlib import Path

from _durable import SMALL, Kafka, back_up, count, events, restore, status_of, stop_all
from harness import Cluster, need, promised, run, until


def main():
    with Cluster(*SMALL, "--servers", "1", "--ingesters", "1", "--checkpoint-interval", "200ms") as c:
        kafka = Kafka(c)
        is_stopped = lambda table: any(it["state"] == "stopped" for it in status_of(c, table)["partitions"])

        def begin(table):
            kafka.create(table)
            c.create(table, {"n": "long"}, replicas=1, source={"kafka": kafka.address})
            kafka.produce(table, events(0, 1))
            need(until(lambda: count(c, table) == 1, 60), "the first event was not saved")

        begin("control")
        back_up(c)
        begin("t")
        for table in ["control", "t"]:
            kafka.produce(table, events(1, 99))
            need(until(lambda table=table: count(c, table) == 100, 60), "the events were not saved")
            kafka.trim(table, 60)
        log, ingesters = Path(c.role("coordinator")[0]["log"]).read_text(), c.role("ingester")
        stop_all(c)
        c.nodes = [node for node in c.nodes if node not in ingesters]
        need(restore(c).returncode == 0 and until(lambda: status_of(c, "control"), 60), "the restore failed")
        identity, file = re.search(r"changing rows table=t change=creation \S+(?: identity=(\S+))? file=(.*)", log).groups()
        c.cli("table", "create", "-", *(["--identity", identity] if identity else []), stdin=file)
        for node in ingesters:
            c.restart(node)
        need(until(lambda: is_stopped("control"), 60), "the control did not stop")
        is_said = until(lambda: is_stopped("t") or status_of(c)["problem"], 15)
        promised(is_said, f"{count(c)} of 100 saved events count, with a lag of {status_of(c)['lag']}, no stop and no problem")
        if is_said:
            c.cli("table", "skip", "t", "0", "--yes")
            promised(until(lambda: count(c) == 40, 60), f"after the skip, {count(c)} of the 40 remaining events count")


run(main)
