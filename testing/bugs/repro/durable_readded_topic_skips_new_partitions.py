#!/usr/bin/env python3
"""With `start: latest`, a topic that is removed and added again silently lacks the events of partitions that it gained meanwhile.

Promise: K6, docs/guides/ingesting.md, of a removed topic, what producers "write afterwards is read only if you add the topic again.
Reading then resumes where it stopped." K1: partitions may be added at any time.
Cause: `fix_start` in api/src/http/table_file.rs takes any topic that the present file lacks for a new one, and fixes its start anew.
The old partitions resume, but `add_topic_partitions` in catalog/src/source.rs begins the gained ones at that later start.
Right: a topic that the table has partitions of gets no new start, so that its further partitions begin at 0.
"""
from _durable import *


def attempt(c, kafka, name, grows_while_removed):
    from confluent_kafka import admin
    other, grow = f"{name}-other", lambda: kafka.admin.create_partitions([admin.NewPartitions(name, 2)])[name].result()
    kafka.create(name), kafka.create(other)
    table = c.create(name, {"n": "long"}, source={"kafka": kafka.address, "topics": [other, name], "start": "latest"})

    def read(*topics):
        table["source"]["topics"] = topics
        c.cli("table", "update", c.file("next.json", json.dumps(table)))

    kafka.produce(name, events(0, 10))
    if not grows_while_removed:
        grow()
    need(until(lambda: count(c, name) == 10 and len(offsets_of(c, name)) == 3 - grows_while_removed), "the first events do not count")
    read(other)
    if grows_while_removed:
        grow()
    need(until(lambda: len(kafka.admin.list_topics(timeout=5).topics[name].partitions) == 2), "the topic did not grow")
    for number in 0, 1:
        kafka.produce(name, events(10 + 10 * number, 10), number)
    read(other, name)
    need(until(lambda: (count(c, name) or 0) >= 20 and len(offsets_of(c, name)) == 3), "reading did not resume")
    until(lambda: count(c, name) == 30, 15)
    return count(c, name)


def offsets_of(c, table):
    return c.call(f"/v1/tables/{table}/offsets")[1]


def main():
    with Cluster(*SMALL) as c:
        kafka = Kafka(c)
        need(attempt(c, kafka, "control", False) == 30, "the control lacks events")
        rows = attempt(c, kafka, "t", True)
        promised(rows == 30, f"{rows} of 30 events count after the topic was added again, with a lag of {status_of(c)['lag']} and no stop")


run(main)
