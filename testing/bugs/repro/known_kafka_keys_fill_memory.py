#!/usr/bin/env python3
"""Kafka records with large keys or headers take an ingester far past its --memory while their partition waits.

Promise: docs/concepts/memory.md, "A node plans to stay within its --memory, whatever valid events ... arrive".
Cause: librdkafka limits a consumer's queue to 40,000 records and 4 MiB of values, and counts neither keys nor headers.
Right: the ingester stays within its memory, and reads every record once the schema registry is back.
"""
from _input import Registry, framed
from _known import *

MEMORY_MIB, SMALL, LARGE = 512, 3_000, 700


def main():
    from confluent_kafka import Producer
    with Cluster("--memory", f"{MEMORY_MIB}MiB", "--threads", "2", "--ingesters", "1", *HASTY) as c:
        kafka, meter, registry = Kafka(c), Meter(c, kill_at=2 * MEMORY_MIB), Registry()
        registry.replies["/schemas/ids/1"] = (503, {})
        kafka.create("t", 2)
        producer = Producer({"bootstrap.servers": kafka.address, "log_level": 0, "compression.type": "zstd", "queue.buffering.max.kbytes": 4 << 20})
        pad = b"x" * 900_000
        for partition, envelope in enumerate([{"key": pad}, {"headers": {"h": pad}}]):
            for n in range(SMALL + LARGE):
                producer.produce("t", framed(1, b"\2"), partition=partition, **(envelope if n >= SMALL else {}))
                if n >= SMALL and n % 100 == 0:
                    producer.flush(90)
        need(producer.flush(90) == 0, "Kafka took no records")
        columns = {"__time": {"type": "timestamp", "from": "$kafka.timestamp"}, "n": "long"}
        c.create("t", columns, source={"kafka": kafka.address, "format": "avro", "registry": registry.url})
        is_over = lambda: meter.peak("ingester") > 1.1 * MEMORY_MIB
        until(is_over, 8)
        promised(not is_over(), f"an ingester of {MEMORY_MIB} MiB took {meter.peak('ingester')} MiB")
        del registry.replies["/schemas/ids/1"]
        registry.add(1, {"type": "record", "name": "E", "fields": [{"name": "n", "type": "long"}]})
        need(until(lambda: is_over() or one(c, "SELECT COUNT(*) FROM t") == [2 * (SMALL + LARGE)], 300, 0.5), "the topic was not read")
        promised(not is_over(), f"an ingester of {MEMORY_MIB} MiB took {meter.peak('ingester')} MiB")


run(main)
