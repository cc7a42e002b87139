#!/usr/bin/env python3
"""A quiet Kafka partition still keeps the hashes of dedupe's ids for ever, if their rows were removed by a replacement.

Promise: ER7, docs/guides/erasure.md: such a hash lives for 1.25 times `within` and `--pack-lifetime`.
Cause: that of keys_quiet_topic_keeps_ids.
Right: the files of ids go, so that the table takes as little as one without `dedupe`.
"""
from _keys_kit import SMALL, Kafka, has_saved, send, status_of
from harness import Cluster, need, now_ms, promised, run, until

EVENTS = 5_000


def main():
    hasty = ["--seal-lag", "1s", "--seal-rows", "1", "--pack-lifetime", "2s", "--garbage-grace", "5s", "--rollback-window", "2s"]
    with Cluster(*SMALL, "--servers", "1", "--ingesters", "1", *hasty) as c:
        kafka = Kafka(c)
        for table, more in ("control", {}), ("t", {"dedupe": {"by": ["id"], "within": "2s"}}):
            kafka.create(table)
            c.create(table, {"id": "long"}, replicas=1, source={"kafka": kafka.address}, **more)
            send(kafka, table, [(id, {"__time": now_ms(), "id": id}) for id in range(EVENTS)])
            need(has_saved(c, table, EVENTS), "the events were not saved")
        c.load("t", [{"__time": now_ms(), "id": -1}], "--replace", "all", "--yes")
        c.cli("table", "delete", "control", "--where", "id >= 0", "--yes")
        need(until(lambda: status_of(c, "control")["deep_bytes"] < EVENTS and not status_of(c, "t")["masks"], 90, 1), "the rows were not purged")
        promised(until(lambda: status_of(c, "t")["deep_bytes"] < EVENTS, 20, 1), "the ids are in deep storage 20 s after the purge")


run(main)
