#!/usr/bin/env python3
"""An update removes a topic without waiting for the partitions that the table has not found yet, whose events are never counted.

Promise: K6, docs/guides/ingesting.md, "The update first waits until all of the topic's events are saved", and K1, "partitions may be added at any time".
Cause: `wait_until_saved` in api/src/http/backlog.rs goes by the table's partitions, and does not ask Kafka how many the topic has.
The coordinator looks once a second, and less often while another table's Kafka does not answer.
Right: the update is refused, or all the events that the topic had before it are counted.
"""
from _durable import *


def attempt(c, kafka, name, waits):
    """The update's status, and the table's rows in the end. The topic has 20 events before the update."""
    from confluent_kafka import Producer, admin
    kafka.create(name), kafka.create(f"{name}-next")
    table = c.create(name, {"n": "long"}, source={"kafka": kafka.address, "topic": name})
    kafka.produce(name, events(0, 10))
    need(until(lambda: count(c, name) == 10, 60), "the first events do not count")
    kafka.admin.create_partitions([admin.NewPartitions(name, 2)])[name].result()
    need(until(lambda: len(kafka.admin.list_topics(name, 5).topics[name].partitions) == 2, 30, 0.01), "the topic did not grow")
    kafka.produce(name, events(10, 10), partition=1)
    if waits:
        need(until(lambda: partition(c, name, 1), 60), "the table did not find the partition")
    code, reply = c.call(f"/v1/tables/{name}", {**table, "source": {**table["source"], "topic": f"{name}-next"}}, method="PUT")
    need(code in (200, 409), f"the update got {code} {reply}")
    until(lambda: count(c, name) == 20, 15 if code == 200 else 60)
    return code, count(c, name)


def main():
    with Cluster(*SMALL) as c:
        kafka = Kafka(c)
        need(attempt(c, kafka, "control", True)[1] == 20, "the control lacks events")
        for turn in range(4):
            code, rows = attempt(c, kafka, f"t{turn}", False)
            if not promised(rows == 20, f"an update that removes the topic got {code}, and {rows} of the 20 events that it had count"):
                return
            if turn == 1:
                # Each look now waits for this address, so the later turns do not depend on a gap of one second.
                c.create("unreachable", {"n": "long"}, source={"kafka": "127.0.0.1:1"})


run(main)
