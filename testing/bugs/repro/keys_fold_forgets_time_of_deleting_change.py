"""After a fold, an earlier change of the same version, from another partition, brings back a row that was deleted or erased.

Promise: KY1 and KY7 (docs/guides/changing-rows.md): a tie goes by Kafka's timestamps, and deletions never bring an older row back.
Cause: a base's file of deletions had no timestamp of the change that had won.
Right: the earlier changes lose, and the later ones win.
"""
from _drivers_kit import ONE_OF_EACH
from _keys_kit import Kafka, create, has_saved, send, status_of
from _sql import right
from harness import Cluster, need, now_ms, run, until


def main():
    with Cluster(*ONE_OF_EACH, "--seal-rows", "1", "--seal-lag", "1s") as c:
        kafka, start = Kafka(c), now_ms() - 60_000
        kafka.create("t", partitions=2)
        columns = {"id": "long", "v": "long", "op": "string"}
        create(c, "t", columns, key=["id"], version="v", deleted="op = 'd'", replicas=1, source={"kafka": kafka.address})

        def change(id, op, partition, second):
            return {"id": id}, {"id": id, "v": 5, "op": op}, {"partition": partition, "timestamp": start + 1000 * second}

        send(kafka, "t", [change(id, op, 1, 1) for id, op in enumerate(["d", "d", "erased", "erased"])])
        need(has_saved(c, "t", 4), "the records were not saved")
        for op in "erased", "none":
            c.cli("table", "delete", "t", "--where", f"op = '{op}'", "--yes")
            need(until(lambda: not status_of(c, "t")["masks"], 120), "the deletion was not folded")
        send(kafka, "t", [change(id, "u", 0, 2 * (id % 2)) for id in range(4)])
        need(has_saved(c, "t", 8), "the records were not saved")
        right(c, "SELECT id FROM t ORDER BY id", [[1], [3]])


run(main)
