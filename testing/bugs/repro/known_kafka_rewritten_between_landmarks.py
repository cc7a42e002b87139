#!/usr/bin/env python3
"""If Kafka's disk is restored and its retention then takes one old record, a single new event among identical ones is never counted.

Promise: docs/guides/log.md, "The affected partition stops" when the log has lost something. Its "What cannot be seen" admits this.
Cause: a digest proves nothing once a record of its range is gone, and a landmark stands for one record in each 127th of the log
(catalog/src/landmark.rs).
Right: the partition stops, or counts the new event.
"""
from _restored import *


def main():
    from confluent_kafka import TopicPartition
    from confluent_kafka.admin import AdminClient
    with Cluster(*HASTY) as c:
        kafka, same = Kafka(c), events("again", 1_000)
        kafka.create("t")

        def lost():
            kafka.produce("t", same)
            c.create("t", {"kind": "string"}, source={"kafka": kafka.address})
            need(until(lambda: count(c, "again") == len(same), 60), "the events were not saved")

        def again():
            kafka.produce("t", same[:3] + events("new", 1) + same[4:] + events("last", 1))
            admin = AdminClient({"bootstrap.servers": kafka.address, "log_level": 0})
            for done in admin.delete_records([TopicPartition("t", 0, 1)]).values():
                done.result(60)

        restored(c, kafka, lost, again)
        need(until(lambda: is_stopped(c) or count(c, "last") == 1, 90), "the partition neither stops nor reads on")
        promised(until(lambda: is_stopped(c) or count(c, "new") == 1, 5), "the new event is not counted, and the partition has not stopped")


run(main)
