#!/usr/bin/env python3
"""An ingester's crash stops a partition of a healthy Kafka, since Baton has set its own committed offset back.

Promise: docs/guides/log.md: "Saved records that retention or compaction removes cause no stop", and B3. No group is deleted or expires.
Cause: `until_kafka_went_back` (ingest/src/group_offset.rs) commits `tail.saved` every 5 s. If a checkpoint is on its way, that replaces the
checkpoint's higher offset (`Writer::offsets_for`), which the catalog then records. The next leader takes that for a restore of Kafka.
Right: the partition reads on.
"""
from _durable import SMALL, Kafka, count, events, offsets, partition
from confluent_kafka import ConsumerGroupTopicPartitions
from harness import Cluster, need, promised, run, signal, until


def main():
    with Cluster(*SMALL, "--servers", "1", "--ingesters", "1") as c:
        kafka, ingester = Kafka(c), c.role("ingester")[0]

        def committed():
            groups = [ConsumerGroupTopicPartitions(it.group_id) for it in kafka.admin.list_consumer_groups().result().valid]
            replies = [reply.result() for group in groups for reply in kafka.admin.list_consumer_group_offsets([group]).values()]
            return max((it.offset for reply in replies for it in reply.topic_partitions), default=0)

        def reads_on_after_crash(sent):
            c.signal(ingester, signal.SIGKILL)
            kafka.trim("t", sent)
            c.restart(ingester)
            kafka.produce("t", events(sent, 1))
            until(lambda: count(c) == sent + 1 or partition(c).get("state") == "stopped", 60)
            return not until(lambda: partition(c).get("state") == "stopped", 6) and need(count(c) == sent + 1, "nothing is read")

        kafka.create("t")
        c.create("t", {"n": "long"}, replicas=1, source={"kafka": kafka.address})
        kafka.produce("t", events(0, 10))
        need(until(lambda: count(c) == 10, 60), "the events were not saved")
        until(lambda: committed() == 10)
        need(reads_on_after_crash(10), "the control, a crash of an idle ingester, stopped the partition")

        # The pause only makes sure that a checkpoint is on its way at the right moment.
        for node in c.role("coordinator"):
            c.signal(node, signal.SIGSTOP)
        kafka.produce("t", events(11, 1))
        went_back = until(lambda: committed() == 12, 5, 0.02) and until(lambda: committed() == 11, 6, 0.02)
        for node in c.role("coordinator"):
            c.signal(node, signal.SIGCONT)
        need(until(lambda: offsets(c).get("saved") == 12, 60, 0.02), "the event was not saved")
        print(f"the offset went back: {went_back}; 12 are saved, and Kafka has {committed()}")
        promised(reads_on_after_crash(12), f"a partition of a healthy Kafka has stopped: {partition(c)}")


run(main)
