#!/usr/bin/env python3
"""After a restore, a logged update is refused if the table gained built-in partitions later.

Promise: BK3 (docs/guides/catalog.md): each logged file is applied at its offsets, and added partitions "come back within 15 s".
Cause: `regain` (coordinator/src/partitions/mod.rs) raises `source.partitions` at once, so each earlier file seems to remove some.
Right: every logged file is taken, as in the control, which gained no partition.
"""
import json
import re
from pathlib import Path

from _durable import SMALL, back_up, count, events, restore, status_of, stop_all
from _life import update
from harness import Cluster, need, promised, run, until


def main():
    with Cluster(*SMALL, "--servers", "1", "--ingesters", "1", "--release-after", "24h") as c:
        specs = {name: c.create(name, {}, replicas=1, source={"partitions": 1}) for name in ["control", "t"]}
        back_up(c)
        for name, spec in specs.items():
            update(c, spec, columns=[*spec["columns"], {"name": "n", "type": "long"}])
            c.append(name, events(0, 5))
        update(c, specs["t"], source={"partitions": 2})
        c.append("t", events(5, 5), 1)
        need(until(lambda: count(c) == 10), "the events were not saved")
        log, ingesters = Path(c.role("coordinator")[0]["log"]).read_text(), c.role("ingester")
        stop_all(c)
        c.nodes = [node for node in c.nodes if node not in ingesters]
        need(restore(c).returncode == 0, "the restore failed")
        need(until(lambda: len(status_of(c).get("partitions", [])) == 2, 60), "the partition did not come back")
        for name in specs:
            c.cli("table", "hold", name)
        for node in ingesters:
            c.restart(node)
        for name, at, file in re.findall(r"changing rows table=(\w+) change=update \S+ offsets=(\d+) file=(.*)", log):
            c.cli("table", "hold", name, "--at", at, "--wait", "60s")
            done = c.cli("table", "update", "-", "--yes", stdin=file, check=False)
            (promised if name == "t" else need)(done.returncode == 0, f"a logged file of {name} is refused: {done.stderr.strip()}")
        c.cli("table", "hold", "t", "--end")
        promised(until(lambda: count(c) == 10), f"{count(c)} of 10 events count")
        fewer = c.cli("table", "update", "-", stdin=json.dumps({**specs["t"], "source": {"partitions": 1}}), check=False)
        promised("removing partitions" in fewer.stderr, "without a hold, a file with fewer partitions is not refused")


run(main)
