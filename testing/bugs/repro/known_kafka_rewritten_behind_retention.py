#!/usr/bin/env python3
"""If Kafka's disk is restored and its retention then takes one old record, new events behind identical ones are never counted.

Promise: docs/guides/log.md, "The affected partition stops" when the log has lost something. Its "What cannot be seen" admits this.
Cause: a digest is a sum over a range, and proves nothing once a record of that range is gone (catalog/src/bookmark.rs).
Right: the partition stops, or counts the new events.
"""
from _restored import *


def main():
    from confluent_kafka import TopicPartition
    from confluent_kafka.admin import AdminClient
    with Cluster(*HASTY) as c:
        kafka, rest = Kafka(c), events("again", 10_000, 1_000)
        kafka.create("t")

        def lost():
            kafka.produce("t", events("lost", 100) + rest)
            c.create("t", {"kind": "string"}, source={"kafka": kafka.address})
            need(until(lambda: count(c, "again") == len(rest), 60), "the events were not saved")

        def again():
            kafka.produce("t", events("new", 100) + rest + events("last", 1))
            admin = AdminClient({"bootstrap.servers": kafka.address, "log_level": 0})
            for done in admin.delete_records([TopicPartition("t", 0, 1)]).values():
                done.result(60)

        restored(c, kafka, lost, again)
        need(until(lambda: is_stopped(c) or count(c, "last") == 1, 90), "the partition neither stops nor reads on")
        noticed = until(lambda: is_stopped(c) or count(c, "new") == 99, 20)
        promised(noticed, f"{count(c, 'new')} of the 99 new events that Kafka has are counted, and the partition has not stopped")


run(main)
