#!/usr/bin/env python3
"""A restore that spares the broker of Baton's consumer group hides a rewritten run of a hundredth of the log.

Promise: docs/guides/log.md, "any changed run of a 127th of the retained log is seen".
Cause: only six of the landmarks before a committed offset were compared (`changed_far_back` in ingest/src/stop.rs).
Right: the partition stops.
"""
from _known import *

RECORDS, CHANGED = 20_000, range(8_200, 8_400)


def main():
    from confluent_kafka import ConsumerGroupTopicPartitions
    from confluent_kafka.admin import AdminClient

    with Cluster(*HASTY) as c:
        kafka, start = Kafka(c), now_ms()
        events = lambda new: [(json.dumps({"__time": start, "kind": "new" if n in new else "old", "n": n, "pad": "x" * 1_000}), start) for n in range(RECORDS)]
        admin = lambda: AdminClient({"bootstrap.servers": kafka.address, "log_level": 0})

        def committed():
            client = admin()
            groups = [ConsumerGroupTopicPartitions(it.group_id) for it in client.list_consumer_groups().result().valid]
            found = [future.result() for group in groups for future in client.list_consumer_group_offsets([group]).values()]
            return [group for group in found if any(it.offset >= RECORDS for it in group.topic_partitions)]

        kafka.create("t")
        kafka.stop()
        shutil.copytree(kafka.disk, kafka.disk + ".backup", copy_function=lambda a, b: subprocess.run(["cp", "--sparse=always", a, b]))
        kafka.start()
        c.create("t", {"kind": "string"}, source={"kafka": kafka.address})
        kafka.produce("t", events(()))
        need(until(lambda: one(c, "SELECT COUNT(*) FROM t") == [RECORDS], 60), "the events were not saved")
        groups = need(until(committed, 60), "Baton committed no offset")

        for ingester in c.role("ingester"):
            c.signal(ingester, signal.SIGKILL)
        kafka.stop()
        shutil.rmtree(kafka.disk)
        os.rename(kafka.disk + ".backup", kafka.disk)
        kafka.start()
        kafka.produce("t", events(CHANGED))
        client = admin()
        for group in groups:
            client.alter_consumer_group_offsets([group])[group.group_id].result()
        need(committed(), "the offset was not put back")
        for ingester in c.role("ingester"):
            c.restart(ingester)

        partition = lambda: table_status(c, "t")["partitions"][0]
        promised(until(lambda: partition()["state"] == "stopped", 60), f"{len(CHANGED)} new events are missed, and the partition is {partition()['state']}")


run(main)
