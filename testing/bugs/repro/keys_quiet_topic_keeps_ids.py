#!/usr/bin/env python3
"""In a Kafka partition that gets no further record, the hashes of dedupe's ids stay in deep storage.

Promise: ER7, docs/guides/erasure.md: such a hash lives for 1.25 times `within` and `--pack-lifetime`.
Cause: only records move the partition's time. Forgetting by measured time gave keys_quiet_partition_lets_delayed_repeat_through.
Right: the files of ids go by that time.
"""
from _keys_kit import SMALL, Kafka, has_saved, send, status_of
from harness import Cluster, need, now_ms, promised, run, until

EVENTS = 5_000


def main():
    with Cluster(*SMALL, "--seal-lag", "1s", "--seal-rows", "1", "--pack-lifetime", "2s", "--garbage-grace", "5s") as c:
        kafka = Kafka(c)
        kafka.create("t")
        c.create("t", {"id": "long"}, dedupe={"by": ["id"], "within": "2s"}, source={"kafka": kafka.address, "topic": "t"})
        send(kafka, "t", [(id, {"__time": now_ms(), "id": id}, {"timestamp": now_ms()}) for id in range(EVENTS)])
        need(has_saved(c, "t", EVENTS), "the events were not saved")
        c.cli("table", "delete", "t", "--where", "id >= 0", "--yes")
        need(until(lambda: not status_of(c, "t")["masks"], 90), "the deletion was not purged")
        promised(until(lambda: status_of(c, "t")["deep_bytes"] < EVENTS, 20, 1), "the ids are in deep storage 20 s after the purge")


run(main)
