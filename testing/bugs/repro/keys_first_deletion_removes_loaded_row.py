#!/usr/bin/env python3
"""A deletion that a table reads before any value removes a loaded row, although the topic's values show that it is keyed by something else.

Promise: KY4, docs/guides/changing-rows.md: if deletions could remove another row, the partition is slowed at the first one.
Cause: Kafka keys were checked only against saved records, and a table that starts at `latest` has none.
Right: the partition waits. In a topic that has the table's key, the row goes.
"""
from _drivers_kit import ONE_OF_EACH
from _keys_kit import Kafka, create, send, status_of
from harness import Cluster, need, promised, run, until


def ids_after_deletion(c, kafka, name, keyed_by):
    kafka.create(name, partitions=2)
    send(kafka, name, [(order[keyed_by], order) for order in [{"id": 1, "customer": 2}, {"id": 2, "customer": 7}]])
    create(c, name, {"id": "long"}, key=["id"], replicas=1, source={"kafka": kafka.address, "start": "latest"})
    c.cli("load", name, c.file("orders.json", '{"id": 1}\n{"id": 2}\n'))
    send(kafka, name, [(2, None, {"partition": 1})])
    need(until(lambda: c.call(f"/v1/tables/{name}/offsets")[1].get("1", {}).get("saved") or "source.tombstones" in str(status_of(c, name).get("problem")), 60), "the deletion was not read")
    return [id for id, in c.rows(f"SELECT id FROM {name} ORDER BY 1")]


def main():
    with Cluster(*ONE_OF_EACH) as c:
        kafka = Kafka(c)
        need(ids_after_deletion(c, kafka, "control", "id") == [1], "the control with the table's own key failed")
        promised(ids_after_deletion(c, kafka, "t", "customer") == [1, 2], "the deletion of customer 2 removed order 2")


run(main)
