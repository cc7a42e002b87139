#!/usr/bin/env python3
"""After a restore by the guide, the events that `baton table replay` had stored are missing, since a replay has no line.

Promise: BK3 (docs/guides/catalog.md): streamed events are read again and count once, and the log has the changes to repeat.
Cause: `note` (coordinator/src/change_log.rs) leaves out `FinishReplay`, and the guide never names replays. The events are read by
the former file, as they must be, and are rejected again. They are gone for good after 7 days.
Right: repeating the logged changes gives the rows that there were, as in the control, which had no rejected event.
"""
import re
from pathlib import Path

from _durable import SMALL, back_up, count, offsets, restore, status_of, stop_all
from _life import update
from harness import Cluster, need, now_ms, promised, run, until


def main():
    with Cluster(*SMALL, "--servers", "1", "--ingesters", "1", "--release-after", "24h") as c:
        costs = {"control": 2, "t": 1.5}
        specs = {name: c.create(name, {"cost": "long"}, replicas=1, source={"partitions": 1}) for name in costs}
        back_up(c)
        for name, spec in specs.items():
            c.append(name, [{"__time": now_ms(), "cost": costs[name]}] * 10)
            need(until(lambda name=name: offsets(c, name).get("saved") == 10), "the events were not read")
            spec["columns"][1]["type"] = "double"
            update(c, spec)
        c.cli("table", "replay", "t")
        need(count(c) == count(c, "control") == 10, "the replay did not store the events")
        log, ingesters = Path(c.role("coordinator")[0]["log"]).read_text(), c.role("ingester")
        stop_all(c)
        c.nodes = [node for node in c.nodes if node not in ingesters]
        need(restore(c).returncode == 0 and until(lambda: status_of(c), 60), "the restore failed")
        for name in costs:
            c.cli("table", "hold", name)
        for node in ingesters:
            c.restart(node)
        for name, change, at, file in re.findall(r"changing rows table=(\w+) change=(\w+) \S+ offsets=(\d+)(?: file=(.*))?", log):
            c.cli("table", "hold", name, "--at", at, "--wait", "60s")
            c.cli("table", *(["replay", name] if change == "replay" else ["update", "-", "--yes"]), stdin=file)
        for name in costs:
            c.cli("table", "hold", name, "--end")
        need(count(c, "control") == 10, "the control lacks events")
        promised(count(c) == 10, f"{count(c)} of 10 stored events count after all logged changes were repeated")


run(main)
