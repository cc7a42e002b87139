#!/usr/bin/env python3
"""After an ingester's restart, all that Kafka retains is read again, three times over, though Kafka has not changed.

Promise: docs/guides/log.md, "the last 4 MiB of each partition again, and up to 256 of its batches".
Cause: every digest and landmark was compared after each break in reading (`watch_history` in ingest/src/stop.rs).
Right: with the Java producer's batches of 16 KiB, a restart reads at most 16 MB of a partition again. With librdkafka's of 1 MB,
every batch of this partition has a landmark, and each is read once.
"""
import json
import subprocess
import time

from _known import Kafka, one
from harness import Cluster, need, now_ms, promised, run, until

ROUNDS, RECORDS = 10, 6_000


def megabytes_of_a_restart(batch_bytes):
    with Cluster("--servers", "1", "--ingesters", "1", "--threads", "2", "--memory", "2GiB") as c:
        kafka, sent = Kafka(c), 0
        kafka.create("t")
        c.create("t", {}, replicas=1, source={"kafka": kafka.address})

        def send(records):
            nonlocal sent
            kafka.produce("t", [(json.dumps({"__time": now_ms(), "pad": "x" * 950}), now_ms())] * records, **{"batch.size": batch_bytes})
            sent += records
            need(until(lambda: one(c, "SELECT COUNT(*) FROM t") == [sent], 90), "the events did not show")

        for _ in range(ROUNDS):
            send(RECORDS)
        chain = "flush ruleset; add table ip m; add chain ip m c {type filter hook input priority 0;}"
        subprocess.run(["nft", f"{chain}; add rule ip m c tcp sport {kafka.address.split(':')[1]} counter"], check=True)
        c.restart(c.role("ingester")[0])
        send(1)
        time.sleep(10)
        return int(subprocess.check_output(["nft", "list ruleset"], text=True).split("bytes")[1].split()[0]) / 1e6


def main():
    for batch_bytes, limit in (16_384, 16), (1_000_000, 60 + 16):
        megabytes = megabytes_of_a_restart(batch_bytes)
        promised(megabytes <= limit, f"with batches of {batch_bytes} bytes, a restart read {megabytes:.0f} MB of a partition of 60 MB again")


run(main)
