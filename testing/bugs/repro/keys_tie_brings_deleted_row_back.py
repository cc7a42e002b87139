"""A row comes back after a change that meets `deleted`, or after an erasure, if an earlier change of its version is read later from another partition.

A deletion that carries its row's version is usual. The result depends on which partition is read first.
Promise: docs/guides/changing-rows.md: "A tie with a row from another partition of Kafka goes by Kafka's timestamps", and KY7: deletions never bring an older row back.
Cause: `Winner::after` in crates/scan/src/winners/mod.rs compares timestamps only if the winner still has a row.
Right: the key has no row, whichever partition is read first.
"""
from _drivers_kit import ONE_OF_EACH
from _keys_kit import Kafka, create, has_saved, send
from _sql import control, right
from harness import Cluster, need, now_ms, run


def main():
    with Cluster(*ONE_OF_EACH) as c:
        kafka, start = Kafka(c), now_ms() - 60_000
        kafka.create("t", partitions=2)
        columns = {"id": "long", "v": "long", "op": "string"}
        create(c, "t", columns, key=["id"], version="v", deleted="op = 'd'", replicas=1, source={"kafka": kafka.address})

        def change(id, op, step):
            return {"id": id}, {"id": id, "v": 5, "op": op}, {"partition": step, "timestamp": start + 1000 * step}

        send(kafka, "t", [change(1, "older", 0), change(2, "d", 1), change(3, "newer", 1), change(4, "newer", 1)])
        need(has_saved(c, "t", 4), "the records were not saved")
        c.cli("table", "delete", "t", "--where", "id = 4", "--yes")
        send(kafka, "t", [change(1, "d", 1), change(2, "older", 0), change(3, "older", 0), change(4, "older", 0)])
        need(has_saved(c, "t", 8), "the records were not saved")
        control(c, "SELECT id, op FROM t WHERE id IN (1, 3)", [[3, "newer"]])
        for id in 2, 4:
            right(c, f"SELECT op FROM t WHERE id = {id}", [])


run(main)
