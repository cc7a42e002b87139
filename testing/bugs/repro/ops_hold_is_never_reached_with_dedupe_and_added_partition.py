#!/usr/bin/env python3
"""After a restore, `baton table hold --at` never returns for a Kafka table with `dedupe` whose topic gained a partition since the backup.

Promise: docs/guides/catalog.md: the hold "returns when the table has been read up to there". No deletion can be repeated meanwhile,
and after the end of the hold it would remove later events too.
Cause: while ids are rerouted, each partition waits to compare its ids with those of all others, also of one that is at its hold.
Right: the hold is reached, as in the control, whose topic gained no partition.
Needs the Python package confluent-kafka.
"""
import re
from pathlib import Path

from _durable import SMALL, Kafka, back_up, count, events, restore, status_of, stop_all
from harness import Cluster, need, promised, run, until


def main():
    from confluent_kafka.admin import NewPartitions

    with Cluster(*SMALL, "--servers", "1", "--ingesters", "1", "--checkpoint-interval", "200ms") as c:
        kafka = Kafka(c)
        tables = ["control", "t"]
        for name in tables:
            kafka.create(name)
            c.create(name, {"n": "long"}, replicas=1, source={"kafka": kafka.address}, dedupe={"by": ["n"], "within": "1h"})
            kafka.produce(name, events(0, 5))
            need(until(lambda name=name: count(c, name) == 5, 60), "the events were not saved")
        back_up(c)
        for name in tables:
            kafka.produce(name, events(5, 5))
            need(until(lambda name=name: count(c, name) == 10, 60), "the events were not saved")
            c.cli("table", "delete", name, "--where", "n = 7", "--yes")
        kafka.admin.create_partitions([NewPartitions("t", 2)])["t"].result()
        need(until(lambda: len(status_of(c)["partitions"]) == 2, 60), "the partition was not found")
        log, ingesters = Path(c.role("coordinator")[0]["log"]).read_text(), c.role("ingester")
        stop_all(c)
        c.nodes = [node for node in c.nodes if node not in ingesters]
        need(restore(c).returncode == 0 and until(lambda: status_of(c, "control"), 60), "the restore failed")
        need(until(lambda: len(status_of(c)["partitions"]) == 2, 60), "the partition was not found again")
        for name in tables:
            c.cli("table", "hold", name)
        for node in ingesters:
            c.restart(node)
        for name, at in re.findall(r"changing rows table=(\w+) change=deletion \S+ offsets=(\S+)", log):
            done = c.cli("table", "hold", name, "--at", at, "--wait", "30s", check=False)
            reasons = [it.get("reason") for it in status_of(c, name)["partitions"]]
            (promised if name == "t" else need)(done.returncode == 0, f"{name} did not reach its hold at {at} in 30 s: {reasons}")


run(main)
