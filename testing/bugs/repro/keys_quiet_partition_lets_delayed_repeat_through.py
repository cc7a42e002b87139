#!/usr/bin/env python3
"""The same Kafka records count twice when read live, and once as a backlog, if a repeat arrives after the partition has been quiet.

A mirror or a sender with a spool sends its last batch again after an outage, with the same timestamps. 0.4.0 dropped it.
With the defaults, the outage must last 1.25 times `within` and 15 minutes.
Promise: DD1 and DD3 (docs/guides/deduplication.md): "Time is the log's ... so a backlog gives the same rows as live events."
Cause: `expire_when_quiet` in crates/ingest/src/dedupe/upkeep.rs forgets all ids by measured time, though the log's time has not moved.
Right: both tables count each event once.
"""
import time

from _keys_kit import SMALL, Kafka, has_saved, send
from harness import Cluster, need, now_ms, promised, run

EVENTS = 100


def main():
    with Cluster(*SMALL, "--pack-lifetime", "2s") as c:
        kafka = Kafka(c)
        kafka.create("t")
        settings = {"dedupe": {"by": ["id"], "within": "2s"}, "source": {"kafka": kafka.address, "topic": "t"}}
        batch = [(id, {"__time": now_ms(), "id": id}, {"timestamp": now_ms()}) for id in range(EVENTS)]

        def count(table):
            need(has_saved(c, table, 2 * EVENTS), "the repeats were not read")
            return c.rows(f"SELECT COUNT(*) FROM {table}")[0][0]

        c.create("live", {"id": "long"}, **settings)
        send(kafka, "t", batch)
        need(has_saved(c, "live", EVENTS), "the events were not saved")
        time.sleep(12)
        send(kafka, "t", batch)
        c.create("backlog", {"id": "long"}, **settings)
        need(count("backlog") == EVENTS, "the control, a backlog, kept repeats")
        promised(count("live") == EVENTS, f"{EVENTS} events count as {count('live')} when read live")


run(main)
