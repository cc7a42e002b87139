#!/usr/bin/env python3
"""A partition that begins with a deletion waits for `key_format`, although the topic's other partition has shown how its keys are written.

The keys are plain text. One of four characters could also be a binary number, which every saved value rules out.
Promise: B3 and KY4 (docs/guides/changing-rows.md): a partition "that has had no value is checked against the topic's others", and `key_format`
is needed only if the topic's keys fit several formats or no value has come yet.
Cause: `Declared::choose_in_topic` in crates/decode/src/kafka_key/choice.rs also asks `choose` without findings, and passes on its doubt.
Right: the row is deleted.
"""
from _keys_kit import SMALL, Kafka, create, has_saved, send, status_of
from harness import Cluster, need, promised, run

ROWS = 2_000


def is_deleted(c, kafka, name, id):
    from confluent_kafka import admin
    kafka.create(name)
    create(c, name, {"id": "long"}, key=["id"], source={"kafka": kafka.address, "topic": name})
    send(kafka, name, [(it, {"id": it}) for it in range(ROWS)])
    need(has_saved(c, name, ROWS), "the rows were not saved")
    kafka.admin.create_partitions([admin.NewPartitions(name, 2)])[name].result()
    send(kafka, name, [(id, None, {"partition": 1})])
    has_saved(c, name, ROWS + 1, 40)
    return not c.rows(f"SELECT id FROM {name} WHERE id = {id}")


def main():
    with Cluster(*SMALL) as c:
        kafka = Kafka(c)
        need(is_deleted(c, kafka, "control", 123), "the control, with a key of three characters, kept its row")
        if not is_deleted(c, kafka, "t", 1234):
            problem = status_of(c, "t").get("problem")
            need("key_format" in str(problem), f"the deletion was not read: {problem}")
            promised(False, f"the row shows 40 s after its deletion: {problem}")


run(main)
