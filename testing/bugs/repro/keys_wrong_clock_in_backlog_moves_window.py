#!/usr/bin/env python3
"""A batch of events from a Kafka producer whose clock is ahead empties and freezes dedupe's window, also if it is read as a backlog.

Promise: DD1 and DD3 (docs/guides/deduplication.md).
Cause: that of keys_future_record_lets_repeats_through.
Right: repeats of both producers are dropped, also by the next leader, and ids that recur after `within` are stored.
"""
from _keys_kit import HOUR, SMALL, Kafka, has_saved, send
from harness import Cluster, need, now_ms, promised, run


def main():
    with Cluster(*SMALL) as c:
        kafka, now = Kafka(c), now_ms()
        starts = {"live": now - HOUR // 2, "backlog": now - 9 * HOUR}
        events = lambda first, at: [(id, {"__time": now, "id": id}, {"timestamp": at + id}) for id in range(first, first + 100)]
        for name, start in starts.items():
            kafka.create(name)
            send(kafka, name, events(0, start) + events(100, start + HOUR))
            c.create(name, {"id": "long"}, dedupe={"by": ["id"], "within": "10m"}, source={"kafka": kafka.address, "topic": name})
            need(has_saved(c, name, 200), "the events were not saved")
        for ingester in c.role("ingester"):
            c.restart(ingester)
        for name, start in starts.items():
            for records, more, right in ((400, events(0, start + 1_000) + events(100, start + HOUR + 1_000), 200), (500, events(0, start + HOUR // 4), 300)):
                send(kafka, name, more)
                need(has_saved(c, name, records), "the later records were not read")
                count = c.rows(f"SELECT COUNT(*) FROM {name}")[0][0]
                promised(count == right, f"{name} has {count} rows of {records} records, and not {right}")


run(main)
