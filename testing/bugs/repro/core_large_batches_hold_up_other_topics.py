#!/usr/bin/env python3
"""One batch of 15 MB in each partition of a topic keeps another topic's ordinary events from being read for over 15 s.

Promise: B3. docs/concepts/memory.md says only that the partitions with such batches are read one at a time.
Cause: each of them queues for a turn of all of `--kafka-memory` (`LARGE_TURN_BYTES` in log/src/kafka/prefetch.rs), and the other
topic's reader waits behind them all.
Right: its events show within 15 s, as in 0.4.0.
"""
from _known import Kafka, one
from confluent_kafka import Producer
from harness import Cluster, json, need, now_ms, promised, run, time, until

PARTITIONS, RECORDS, BURST = 48, 30, 5_000


def main():
    with Cluster("--servers", "1", "--ingesters", "1", "--threads", "2", "--memory", "2GiB") as c:
        kafka, waits = Kafka(c), []
        for topic, partitions in ("large", PARTITIONS), ("other", 1):
            kafka.create(topic, partitions)
            c.create(topic, {}, replicas=1, source={"kafka": kafka.address})

        def record(size):
            return json.dumps({"__time": now_ms(), "pad": "x" * size})

        def time_burst():
            rows, began = kafka.produce("other", [(record(200), now_ms())] * BURST) + 1, time.time()
            until(lambda: one(c, "SELECT COUNT(*) FROM other") == [rows], 60)
            waits.append(round(time.time() - began, 1))
            return waits[-1]

        need(time_burst() < 15, "the control, without large batches, was slow too")
        sizes = {"batch.size": 20_000_000, "message.max.bytes": 20_000_000}
        producer, large = Producer({"bootstrap.servers": kafka.address, "log_level": 0, "compression.type": "zstd", "linger.ms": 30_000, **sizes}), record(500_000)
        producer.list_topics("large")
        for n in range(PARTITIONS * RECORDS):
            producer.produce("large", large, partition=n // RECORDS)
        need(producer.flush(60) == 0, "Kafka did not take the batches")
        need(until(lambda: time_burst() > 15 or one(c, "SELECT COUNT(*) FROM large") == [PARTITIONS * RECORDS], 120), "the batches were not read")
        print(waits)
        promised(max(waits) <= 15, f"the other topic's events took {max(waits)} s to show, and {waits[0]} s before the large batches")


run(main)
