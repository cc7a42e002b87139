#!/usr/bin/env python3
"""The id of one Kafka record from the future gets true events dropped long after `within`, unless the ingester restarts meanwhile.

Promise: DD1 and DD3 (docs/guides/deduplication.md): "A Kafka record with a wrong timestamp affects no other", and "Crashes and skips change nothing".
Cause: `Deduplicator::admits` in crates/ingest/src/dedupe/gate.rs takes any id whose time is after `now - within` for an original, however far ahead.
The id's file expires, but `HeldIds::follow` in window.rs forgets only whole chunks, so the leader's memory still has the id.
Right: the event that recurs after 15 times `within` is stored, with and without a restart.
"""
import time

from _keys_kit import SMALL, Kafka, has_saved, send
from harness import HOUR, Cluster, need, now_ms, promised, run


def main():
    with Cluster(*SMALL) as c:
        kafka, sent = Kafka(c), []
        kafka.create("t")
        c.create("t", {"id": "string"}, dedupe={"by": ["id"], "within": "2s"}, source={"kafka": kafka.address, "topic": "t"})

        def log(id, ahead=0):
            send(kafka, "t", [(id, {"__time": now_ms(), "id": id}, {"timestamp": now_ms() + ahead})])
            sent.append(id)
            need(has_saved(c, "t", len(sent)), "a record was not read")

        log("control")
        log("ahead", HOUR // 2)
        log("ahead, with a restart", HOUR // 2)
        end = time.time() + 30
        while time.time() < end:
            log(f"other {len(sent)}")
        log("control")
        log("ahead")
        for node in c.role("ingester"):
            c.restart(node)
        log("ahead, with a restart")
        counts = dict(c.rows("SELECT id, COUNT(*) FROM t WHERE id NOT LIKE 'other%' GROUP BY 1"))
        need(counts["control"] == 2, f"the control was dropped: {counts}")
        promised(set(counts.values()) == {2}, f"each id was sent twice, 30 s apart, and `within` is 2 s; the table has {counts}")


run(main)
