#!/usr/bin/env python3
"""After a restore by the guide, events that `baton table replay --discard` had thrown away count beside the load that stood in for them.

Promise: BK3 (docs/guides/catalog.md): streamed events are read again and count once, and the log has the changes to repeat.
Cause: a discard has no line (`note` in coordinator/src/change_log.rs), and the guide does not name it. The events are rejected and kept
again, and the repeat of a later replay stores them.
Right: the logged changes give the rows that there were, as in the control, which had nothing to discard. A `discard` line is repeated here.
"""
import re
from pathlib import Path

from _durable import SMALL, back_up, count, offsets, restore, status_of, stop_all
from _life import update
from harness import Cluster, need, now_ms, promised, run, until

LINE = r"changing rows table=(\w+) change=(\w+) \S+ offsets=(\d+)(?: file=(.*))?"


def orders(first, cost):
    return [{"__time": now_ms(), "n": n, "cost": cost} for n in range(first, first + 10)]


def main():
    with Cluster(*SMALL, "--servers", "1", "--ingesters", "1", "--release-after", "24h") as c:
        specs = {name: c.create(name, {"cost": "long", "n": "long"}, replicas=1, source={"partitions": 1}) for name in ["control", "t"]}
        back_up(c)

        def send_misfits(name, first):
            saved = offsets(c, name)["saved"]
            c.append(name, orders(first, 1.5))
            need(until(lambda: offsets(c, name).get("saved") == saved + 10), "the events were not read")

        for name, spec in specs.items():
            if name == "t":
                send_misfits(name, 0)
            c.load(name, orders(0, 2))  # docs/guides/changing-tables.md: fill the gap with a plain load, and discard the kept events.
            if name == "t":
                c.cli("table", "replay", name, "--discard", "--yes")
            send_misfits(name, 10)
            spec["columns"][1]["type"] = "double"
            update(c, spec)
            c.cli("table", "replay", name)
        need(count(c) == count(c, "control") == 20, "20 orders do not count before the restore")
        log, ingesters = Path(c.role("coordinator")[0]["log"]).read_text(), c.role("ingester")
        stop_all(c)
        c.nodes = [node for node in c.nodes if node not in ingesters]
        need(restore(c).returncode == 0 and until(lambda: status_of(c), 60), "the restore failed")
        for name in specs:
            c.cli("table", "hold", name)
        for node in ingesters:
            c.restart(node)
        for name, change, at, file in re.findall(LINE, log):
            c.cli("table", "hold", name, "--at", at, "--wait", "60s")
            if change == "load":
                c.load(name, orders(0, 2))
            else:
                commands = {"replay": ["replay", name], "discard": ["replay", name, "--discard", "--yes"], "update": ["update", "-", "--yes"]}
                c.cli("table", *commands[change], stdin=file)
        for name in specs:
            c.cli("table", "hold", name, "--end")
        need(count(c, "control") == 20, "the control differs")
        promised(count(c) == 20, f"20 orders make {count(c)} rows after all logged changes were repeated")


run(main)
