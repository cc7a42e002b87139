#!/usr/bin/env python3
"""A retry of an erased event is kept as a rejected event, and the replay that the guide advises stores it again.

Promise: docs/guides/deduplication.md: "a retry does not bring an erased event back". D1: a replay brings no erased row back.
Cause: the partition forgot its ids and rejected the retry after the deletion, so the replay did not apply the deletion to it.
Right: the erased row stays away.
"""
from _keys_kit import SMALL, Kafka, has_saved, send
from harness import Cluster, need, now_ms, promised, run, time


def main():
    with Cluster(*SMALL, "--servers", "1", "--ingesters", "1", "--pack-lifetime", "2s") as c:
        kafka = Kafka(c)
        kafka.create("t")
        c.create("t", {"id": "long"}, replicas=1, dedupe={"by": ["id"], "within": "2s"}, source={"kafka": kafka.address})
        records = [(id, {"__time": now_ms(), "id": id}, {"timestamp": now_ms()}) for id in range(3)]
        send(kafka, "t", records[:2])
        need(has_saved(c, "t", 2), "the events were not saved")
        c.cli("table", "delete", "t", "--where", "id = 1", "--yes")
        time.sleep(12)
        send(kafka, "t", records[1:])
        need(has_saved(c, "t", 4), "the retry and the new event were not read")
        need(c.rows("SELECT id FROM t WHERE id = 1") == [], "the retry itself was stored")
        c.cli("table", "replay", "t", "--yes", check=False)
        promised((rows := c.rows("SELECT id FROM t ORDER BY id")) == [[0], [2]], f"id 1 was erased, and after the replay the table has {rows}")


run(main)
