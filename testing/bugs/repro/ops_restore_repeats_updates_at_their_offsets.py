#!/usr/bin/env python3
"""No steps of a restore gave the rows of a table that had been updated several times since the backup, or created at `latest`.

Promise: BK3 (docs/guides/catalog.md): streamed events are read again and count once.
Cause: nothing outside the lost catalog had the table's former files, or the offsets at which they and its topics began.
Right: repeating the logged changes, as the guide says, gives the rows that there were.
Needs the Python package confluent-kafka.
"""
import re
from pathlib import Path

from _durable import SMALL, Kafka, back_up, count, restore, status_of, stop_all
from _life import update
from harness import Cluster, need, now_ms, promised, run, until

LINE = r"changing rows.* table=(\w+) change=(\w+) version=(\d+)(?: identity=\S+)?(?: offsets=(\S*))?(?: start_offsets=(\S+))? file=(.*)"


def main():
    with Cluster(*SMALL, "--checkpoint-interval", "200ms") as c:

        def send(topic, rows_in_all, table="t"):
            kafka.produce(topic, [{"__time": now_ms(), "n": rows_in_all, "price": 5, "note": "x"}])
            need(until(lambda: count(c, table) == rows_in_all, 90), f"event {rows_in_all} was not saved")

        def rows():
            until(lambda: (count(c), count(c, "u")) == (5, 1), 90)
            return c.rows("SELECT n, cents, note FROM t ORDER BY n"), c.rows("SELECT n FROM u")

        kafka = Kafka(c)
        for topic in ["eu", "us", "u"]:
            kafka.create(topic)
            kafka.produce(topic, [{"__time": now_ms(), "n": -1}])
        source = {"kafka": kafka.address, "start": "latest"}
        columns = {"n": "long", "cents": {"type": "long", "from": "price", "as": "cents * 100"}, "note": "string"}
        table = c.create("t", columns, source={**source, "topics": ["eu"]})
        send("eu", 1)
        back_up(c)
        send("eu", 2)
        del table["columns"][2]["as"]
        update(c, table, columns=table["columns"][:3])
        send("eu", 3)
        update(c, table, source={**source, "topics": ["eu", "us"]})
        send("us", 4)
        update(c, table, columns=[*table["columns"], {"name": "note", "type": "string"}])
        send("us", 5)
        c.create("u", {"n": "long"}, source=source)
        send("u", 1, "u")
        before = rows()

        log = "".join(Path(node["log"]).read_text() for node in c.role("coordinator"))
        lines = sorted(re.findall(LINE, log), key=lambda line: int(line[2]))[1:]
        if not promised(len(lines) == 4, f"the coordinators have logged {len(lines)} of the 4 changes since the backup"):
            return
        ingesters = c.role("ingester")
        stop_all(c)
        c.nodes = [node for node in c.nodes if node not in ingesters]
        need(restore(c).returncode == 0 and until(lambda: status_of(c), 60), "the restore failed")
        *updates, (_, _, _, _, start, file) = lines
        c.cli("table", "create", "-", "--start-offsets", start, stdin=file)
        c.cli("table", "hold", "t")
        for node in ingesters:
            c.restart(node)
        for name, _, _, offsets, start, file in updates:
            c.cli("table", "hold", name, "--at", offsets, "--wait", "2m")
            c.cli("table", "update", "-", "--yes", *(["--start-offsets", start] if start else []), stdin=file)
        c.cli("table", "hold", "t", "--end")
        after = rows()
        promised(after == before, f"the tables had {before}, and have {after}")


run(main)
