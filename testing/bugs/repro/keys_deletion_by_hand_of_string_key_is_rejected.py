"""Where the producers' Kafka keys are JSON objects, a deletion with a plain text key is rejected if the key is a string.

Promise: KY4 and UP1: a Kafka record without a value deletes its key's row, as this one did in 0.4.
Cause: `check` in crates/decode/src/kafka_key/checked.rs reads the first key in all formats. As text, an object is some other string,
so text counts as disproved, and `choose` in choice.rs no longer tries it for a key that is written by hand.
Right: the row goes, or the partition waits and says why.
"""
from _drivers_kit import ONE_OF_EACH
from _durable import Kafka
from _keys_kit import create, has_saved, send
from harness import Cluster, need, promised, run


def is_passed_over(c, kafka, name, kind, key):
    kafka.create(name)
    create(c, name, {"id": kind}, key=["id"], source={"kafka": kafka.address})
    send(kafka, name, [({"id": key}, {"id": key})])
    need(has_saved(c, name, 1), "the record was not saved")
    send(kafka, name, [(str(key).encode(), None)])
    return has_saved(c, name, 2, 15) and c.rows(f"SELECT id FROM {name}")


def main():
    with Cluster(*ONE_OF_EACH) as c:
        kafka = Kafka(c)
        need(not is_passed_over(c, kafka, "longs", "long", 2), "the control with a long failed")
        promised(not is_passed_over(c, kafka, "strings", "string", "a2"), f"the row stays: {c.rows('SELECT reason FROM sys.rejected')}")


run(main)
