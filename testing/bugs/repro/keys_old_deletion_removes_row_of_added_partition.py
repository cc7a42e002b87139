#!/usr/bin/env python3
"""A record without a value that is read late removes the newer row of its key, which came by another partition.

Here a topic is added to the table, so that the order of reading is certain. A partition that is behind has the same effect.
Promise: KY1 and KY4 (docs/guides/changing-rows.md), with LG7: partitions may be added at any time.
Cause: such a record removed whichever row had been saved before it.
Right: the rows are those that reading the records in the order of their logging gives, also after a fold.
"""
import json

from _drivers_kit import ONE_OF_EACH
from _keys_kit import Kafka, create, has_saved, send, status_of
from harness import Cluster, need, now_ms, promised, run, until

# Each key's records in the order of their logging, as their topics and versions. `None` is a record without a value.
LOGGED = {
    1: [("old", 1), ("old", None), ("new", 2)],
    2: [("old", 1), ("old", 2), ("new", None)],
    3: [("old", 1), ("new", None), ("old", 2)],
    4: [("new", 1), ("old", None)],
    5: [("new", 1), ("old", 2), ("new", None)],
    6: [("new", 1)],
}


def main():
    with Cluster(*ONE_OF_EACH, "--seal-lag", "1s", "--seal-rows", "1") as c:
        kafka, start, counts = Kafka(c), now_ms() - 1_000, {}
        for topic in ("old", "new"):
            kafka.create(topic)
            own = [(id, at, v) for id, records in LOGGED.items() for at, (its, v) in enumerate(records) if its == topic]
            send(kafka, topic, [(id, v and {"id": id, "v": v}, {"timestamp": start + at}) for id, at, v in own])
            counts[topic] = len(own)
        for name in ("changes", "folded"):
            source = {"kafka": kafka.address, "topics": ["new"], "key_format": "text"}
            table = create(c, name, {"id": "long", "v": "long"}, key=["id"], version="v", replicas=1, source=source)
            need(has_saved(c, name, counts["new"]), "the first topic was not saved")
            if name == "folded":
                c.cli("table", "delete", name, "--where", "id = 6", "--yes")
                need(until(lambda: not status_of(c, "folded")["masks"], 120), "the deletion was not folded")
            source["topics"].append("old")
            c.cli("table", "update", "-", stdin=json.dumps(table))
            need(has_saved(c, name, sum(counts.values())), "the second topic was not saved")
            rows = c.rows(f"SELECT id, v FROM {name} WHERE id < 6 ORDER BY 1")
            promised(rows == [[1, 2], [3, 2]], f"{name} has the rows {rows}")


run(main)
