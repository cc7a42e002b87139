"""A deletion in a partition that has had no value removes another row, although the topic's other partitions are keyed by something else.

Promise: KY4, docs/guides/changing-rows.md: if deletions could remove another row, the partition is slowed at the first one.
Cause: each partition's Kafka keys were checked against its own records alone.
Right: the partition waits, the table's `problem` says why, and the advice ends the wait. In a topic that has the table's key, the row goes.
"""
import json

from _drivers_kit import ONE_OF_EACH
from _durable import Kafka
from _keys_kit import create, has_saved, saved, send, status_of
from harness import Cluster, need, promised, run, until


def delete_2(c, kafka, name, keyed_by, **source):
    kafka.create(name, partitions=2)
    table = create(c, name, {"id": "long"}, key=["id"], source={"kafka": kafka.address, **source})
    send(kafka, name, [(order[keyed_by], order) for order in [{"id": 1, "customer": 2}, {"id": 2, "customer": 7}]])
    need(has_saved(c, name, 2), "the records were not saved")
    send(kafka, name, [(2, None, {"partition": 1})])
    promised(until(lambda: saved(c, name) == 3 or "source.tombstones" in problem(c, name)), "the partition waits, and the table has no problem")
    return table


def problem(c, name):
    return status_of(c, name).get("problem") or ""


def ids(c, name):
    return [id for id, in c.rows(f"SELECT id FROM {name} ORDER BY 1")]


def main():
    with Cluster(*ONE_OF_EACH) as c:
        kafka = Kafka(c)
        delete_2(c, kafka, "control", "id")
        need(ids(c, "control") == [1], "the control with the table's own key failed")
        for name, source in [("guessed", {}), ("declared", {"key_format": "text"})]:
            table = delete_2(c, kafka, name, "customer", **source)
            promised(ids(c, name) == [1, 2], f"the deletion of customer 2 removed order 2 from {name}")
            table["source"]["tombstones"] = "ignored"
            c.cli("table", "update", "-", stdin=json.dumps(table))
            promised(has_saved(c, name, 3) and until(lambda name=name: not problem(c, name)), "the advice did not end the wait")
            promised(ids(c, name) == [1, 2], "an ignored deletion removed a row")


run(main)
