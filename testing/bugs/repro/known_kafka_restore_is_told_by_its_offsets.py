#!/usr/bin/env python3
"""A Kafka that is restored, refilled, and trimmed to exactly the saved offset has lost its new events without an alarm (K4).

Promise: docs/guides/log.md. The partition stops if Kafka's committed offsets have gone back too.
Right: it stops. One whose records are all as they were reads on, although its offset has gone as well.
"""
from _known import Kafka, one, table_status
from _restored import events, is_stopped, restored
from confluent_kafka import TopicPartition
from confluent_kafka.admin import AdminClient
from harness import Cluster, need, promised, run, until


def main():
    with Cluster("--servers", "1", "--ingesters", "1", "--threads", "2", "--memory", "1GiB") as c:
        kafka, tables = Kafka(c), ["intact", "t"]
        for table in tables:
            kafka.create(table)

        def has_rows(table, rows):
            return until(lambda: one(c, f"SELECT COUNT(*) FROM {table}") == [rows], 60)

        def lost():
            for table in tables:
                kafka.produce(table, events("old", 100))
                c.create(table, {"kind": "string"}, replicas=1, source={"kafka": kafka.address})
                need(has_rows(table, 100), "the events were not saved")

        def again():
            kafka.produce("intact", events("old", 100))
            kafka.produce("t", events("new", 100))
            admin = AdminClient({"bootstrap.servers": kafka.address, "log_level": 0})
            for done in admin.delete_records([TopicPartition("t", 0, 100)]).values():
                done.result(60)

        restored(c, kafka, lost, again)
        promised(until(lambda: is_stopped(c), 60), "100 new events were never read, and the partition has not stopped")
        kafka.produce("intact", events("later", 1))
        promised(has_rows("intact", 101), f"a partition that has lost nothing does not read on: {table_status(c, 'intact')}")


run(main)
