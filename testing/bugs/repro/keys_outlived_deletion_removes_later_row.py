"""A deletion by a producer whose clock is ahead removes a row that was made after it, as soon as that row is updated in another partition.

The new row follows the deletion in its own partition, and shows. The update has a higher version and a later timestamp than that row.
Promise: KY1 (docs/guides/changing-rows.md): the highest version wins, and "partitions may be added". 0.4.0 keeps the row.
Cause: `Winner::after` in crates/scan/src/winners/mod.rs keeps a deletion that a row has outlived, and excuses only changes in that row's partition.
Right: the update shows.
"""
from _drivers_kit import ONE_OF_EACH
from _keys_kit import Kafka, create, has_saved, send
from _sql import control, right
from harness import Cluster, need, now_ms, run


def main():
    with Cluster(*ONE_OF_EACH) as c:
        kafka = Kafka(c)
        for name, ahead, check in ("control", 0, control), ("t", 600_000, right):
            kafka.create(name, partitions=2)
            create(c, name, {"id": "long", "v": "long"}, key=["id"], version="v", replicas=1, source={"kafka": kafka.address})
            for sent, (partition, v) in enumerate([(0, 1), (0, None), (0, 2), (1, 3)], 1):
                more = {"partition": partition, "timestamp": now_ms() + (0 if v else ahead)}
                send(kafka, name, [({"id": 1}, v and {"id": 1, "v": v}, more)])
                need(has_saved(c, name, sent), "a record was not saved")
                (check if partition else control)(c, f"SELECT v FROM {name}", [[v]] if v else [])


run(main)
