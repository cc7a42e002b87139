"""A healthy Kafka partition stops if its ingester was down for so long that its committed offset expired, and retention has cut the topic.

Promise: docs/guides/log.md: "Saved records that retention or compaction removes cause no stop".
Cause: `in_doubt` in crates/ingest/src/group_offset.rs took any offset that is gone for the sign of a restore.
Right: it reads on.
"""
from _connect_kit import restart_kafka
from _durable import SMALL, Kafka, count, events, status_of
from harness import Cluster, need, promised, run, signal, until


def main():
    with Cluster(*SMALL, "--servers", "1", "--ingesters", "1") as c:
        kafka, ingester = Kafka(c), c.role("ingester")[0]
        settings = "\noffsets.retention.minutes=1\noffsets.retention.check.interval.ms=500\n"
        protocols = "listener.security.protocol.map=CONTROLLER:PLAINTEXT,PLAINTEXT:PLAINTEXT,SPARE:PLAINTEXT"
        restart_kafka(c, kafka, "SPARE://127.0.0.1:19191", settings + protocols)
        kafka.create("t")
        c.create("t", {"n": "long"}, replicas=1, source={"kafka": kafka.address})

        def groups():
            return kafka.admin.list_consumer_groups().result().valid

        def stopped():
            return [it for it in status_of(c).get("partitions", []) if it.get("state") == "stopped"]

        def save(n):
            kafka.produce("t", events(n, 1))
            return until(lambda: count(c) == n + 1 or stopped(), 60)

        need(save(0) and until(groups, 60) and save(1), "the events were not saved with an offset")
        c.signal(ingester, signal.SIGKILL)
        kafka.trim("t", 2)
        need(until(lambda: not groups(), 120, 1), "the offset did not expire")
        c.restart(ingester)
        need(save(2), "the topic is not read")
        promised(not until(stopped, 6), f"a partition of a healthy Kafka has stopped: {stopped()}")


run(main)
