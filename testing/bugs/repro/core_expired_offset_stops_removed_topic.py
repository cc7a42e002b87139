#!/usr/bin/env python3
"""The partition of a topic that its table has left stops once its committed offset has expired, as if Kafka had been restored.

Promise: docs/guides/log.md: "Saved records that retention or compaction removes cause no stop".
Cause: `in_doubt` (ingest/src/group_offset.rs) looks for an offset that nobody commits any more.
Right: no partition stops.
"""
from _durable import SMALL, Kafka, count, events, status_of
from harness import Cluster, json, need, promised, run, signal, until


def main():
    with Cluster(*SMALL, "--servers", "1", "--ingesters", "1") as c:
        kafka, ingester = Kafka(c), c.role("ingester")[0]
        for topic in "kept", "left":
            kafka.create(topic)
        table = c.create("t", {"n": "long"}, replicas=1, source={"kafka": kafka.address, "topics": ["kept", "left"]})

        def groups():
            return [it.group_id for it in kafka.admin.list_consumer_groups().result().valid]

        def stopped():
            return [it for it in status_of(c).get("partitions", []) if it.get("state") == "stopped"]

        def save(topic, n):
            kafka.produce(topic, events(n, 1))
            return until(lambda: count(c) == n + 1 or stopped(), 60)

        need(save("left", 0) and until(groups, 60) and save("left", 1), "the events were not saved with an offset")
        table["source"]["topics"] = ["kept"]
        c.cli("table", "update", c.file("next.json", json.dumps(table)))
        c.signal(ingester, signal.SIGKILL)
        kafka.trim("left", 2)
        for deleted in kafka.admin.delete_consumer_groups(groups()).values():
            deleted.result()
        c.restart(ingester)
        need(save("kept", 2), "the other topic is not read")
        promised(not until(stopped, 6), f"a partition of a healthy Kafka has stopped: {stopped()}")


run(main)
