#!/usr/bin/env python3
"""While old records are mirrored into Kafka, a batch that is sent again a few seconds later counts twice.

Promise: DD1 (docs/guides/deduplication.md): "Every repeat is found that reaches Kafka at most `within` after its original, however late the two are read."
Cause: `is_passed_in_backlog` in catalog/src/id_expiry.rs forgets a file once a million later ids are stamped a window after it. It does so also
if the reader is at the log's end, and the file was saved seconds ago.
Right: the copies are dropped, as they are after fewer ids.
Needs the Python package confluent-kafka.
"""
import time

from _keys_kit import Kafka, has_saved, status_of
from confluent_kafka import Producer
from harness import HOUR, Cluster, need, now_ms, promised, run, until

BATCH = 1_000


def main():
    with Cluster("--ingesters", "1", "--servers", "1", "--memory", "4GiB") as c:
        kafka, start = Kafka(c), now_ms() - 5 * HOUR
        producer = Producer({**kafka.config, "queue.buffering.max.messages": 2_000_000})
        for name, between, check in ("control", 500_000, need), ("mirrored", 1_500_000, promised):
            kafka.create(name)
            c.create(name, {"id": "long"}, replicas=1, dedupe={"by": ["id"], "within": "10m"}, source={"kafka": kafka.address, "topic": name})
            began, sent = time.time(), 0
            for ids, stamp in (range(BATCH), start), (range(BATCH, BATCH + between), start + HOUR), (range(BATCH), start):
                for id in ids:
                    producer.produce(name, b'{"__time":%d,"id":%d}' % (stamp, id), timestamp=stamp)
                need(producer.flush(120) == 0, "Kafka did not take the records")
                sent, seconds = sent + len(ids), time.time() - began
                need(until(lambda name=name, sent=sent: has_saved(c, name, sent), 120), "the records were not read")
                time.sleep(3)
            need(seconds < 500, "the copies came too late")
            [[count]] = c.rows(f"SELECT COUNT(*) FROM {name} WHERE id < {BATCH}")
            check(count == BATCH, f"{BATCH} events that were sent again after {seconds:.0f} s and {between} others count as {count}, "
                                  f"with a window of ten minutes; the table's problem is {status_of(c, name)['problem']}")


run(main)
