#!/usr/bin/env python3
"""A topic whose records suddenly compress thousands of times takes an ingester far past its --memory.

Promise: docs/concepts/memory.md, "A node plans to stay within its --memory, whatever valid events ... arrive". That page admits this.
Cause: the size of Kafka's replies follows from the records before them (log/src/kafka/expansion.rs), and librdkafka inflates
all of a reply at once, without a limit.
Right: the ingester stays within its memory.
"""
from _known import *

MEMORY_MIB = 1024


def main():
    with Cluster("--memory", f"{MEMORY_MIB}MiB", "--threads", "2", "--ingesters", "1", *HASTY) as c:
        kafka, meter = Kafka(c), Meter(c, kill_at=2 * MEMORY_MIB)
        record = lambda size: (json.dumps({"__time": now_ms(), "pad": "x" * size}), now_ms())
        kafka.create("t")
        # A reply of 1 MiB has only one of these, so half of the last is left for compressed ones.
        kafka.produce("t", [record(530_000)] * 100)
        for _ in range(4):
            kafka.produce("t", [record(900_000)] * 1000, **{"compression.type": "zstd"})
        c.create("t", {}, source={"kafka": kafka.address})
        is_within = lambda: meter.peak("ingester") <= 1.1 * MEMORY_MIB
        need(until(lambda: not is_within() or one(c, "SELECT COUNT(*) FROM t") == [4100], 300, 0.5), "the topic was not read")
        promised(is_within(), f"an ingester of {MEMORY_MIB} MiB took {meter.peak('ingester')} MiB")


run(main)
