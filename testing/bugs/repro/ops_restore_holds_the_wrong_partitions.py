#!/usr/bin/env python3
"""After a restore, `baton table hold --at` gives the logged offsets to other partitions, so a repeated change removes later events.

Promise: BK3 (docs/guides/catalog.md): streamed events are read again and count once, and a deletion spares those read after it.
Cause: a line's offsets are in the order in which the lost catalog had found the partitions of the table's topics. The restored
one finds them all at once, topic by topic, and so numbers them otherwise. The line names no topic.
Right: the guide's steps give the rows that there were, as in the control, whose topics grew in the order of their names.
Needs the Python package confluent-kafka.
"""
import re
from pathlib import Path

from _durable import SMALL, Kafka, back_up, count, restore, status_of, stop_all
from harness import Cluster, need, now_ms, promised, run, until


def main():
    from confluent_kafka.admin import NewPartitions

    with Cluster(*SMALL, "--servers", "1", "--ingesters", "1", "--checkpoint-interval", "200ms") as c:
        kafka = Kafka(c)
        growth = {"control": ["eu", "us"], "t": ["us", "eu"]}
        rows = lambda table: c.rows(f"SELECT topic, kind, COUNT(*) FROM {table} GROUP BY 1, 2 ORDER BY 1, 2")
        has_caught_up = lambda table: status_of(c, table).get("lag") == 0

        def send(table, topic, kind, number):
            had = count(c, table)
            kafka.produce(f"{table}-{topic}", [{"__time": now_ms(), "topic": topic, "kind": kind}] * number, 1)
            need(until(lambda: count(c, table) == had + number, 60), "the events were not saved")

        for table in growth:
            topics = [f"{table}-eu", f"{table}-us"]
            for topic in topics:
                kafka.create(topic)
            c.create(table, {"topic": "string", "kind": "string"}, replicas=1, source={"kafka": kafka.address, "topics": topics})
            need(until(lambda table=table: len(status_of(c, table)["partitions"]) == 2, 60), "the topics were not found")
        back_up(c)
        for step in range(2):
            for table, topics in growth.items():
                name = f"{table}-{topics[step]}"
                kafka.admin.create_partitions([NewPartitions(name, 2)])[name].result()
            for table in growth:
                need(until(lambda table=table, step=step: len(status_of(c, table)["partitions"]) == 3 + step, 90), "a partition was not found")
        for table in growth:
            send(table, "eu", "before", 2)
            send(table, "us", "before", 7)
            c.cli("table", "delete", table, "--where", "kind <> ''", "--yes")
            send(table, "eu", "after", 10)
            send(table, "us", "after", 10)
        before = {table: rows(table) for table in growth}
        log = "".join(Path(node["log"]).read_text() for node in c.role("coordinator"))

        ingesters = c.role("ingester")
        stop_all(c)
        c.nodes = [node for node in c.nodes if node not in ingesters]
        need(restore(c).returncode == 0 and until(lambda: status_of(c), 60), "the restore failed")
        for table in growth:
            c.cli("table", "hold", table)
        for node in ingesters:
            c.restart(node)
        for table, had in before.items():
            at = re.search(rf"changing rows.* table={table} change=deletion .*offsets=(\S+)", log)[1]
            c.cli("table", "hold", table, "--at", at, "--wait", "60s")
            c.cli("table", "delete", table, "--where", "kind <> ''", "--yes")
            c.cli("table", "hold", table, "--end")
            until(lambda table=table, had=had: rows(table) == had, 15)
            need(until(lambda table=table: has_caught_up(table)), f"{table} did not catch up: {status_of(c, table)}")
            (need if table == "control" else promised)(rows(table) == had, f"{table} had {had}, and has {rows(table)} after a hold at {at}")


run(main)
