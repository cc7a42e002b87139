#!/usr/bin/env python3
"""After a restore, a table that is newer than the backup drops saved events as too old, by a retention that it no longer had.

Promise: BK3 (docs/guides/catalog.md): streamed events are read again and count once, if the log still has them.
Cause: step 6 creates the table from its first file, with today's clock. So the events before the logged update, which lengthened
the retention in time, are judged by the first retention and their present age (`accepted_from` in catalog/src/expiry.rs).
Right: the events count, as in the control, whose table is in the backup and so has that time's clock.
Needs the Python package confluent-kafka.
"""
import json
import re
from pathlib import Path

from _durable import SMALL, Kafka, back_up, count, events, restore, status_of, stop_all
from _life import update
from harness import Cluster, need, promised, run, time, until


def main():
    with Cluster(*SMALL, "--servers", "1", "--ingesters", "1", "--checkpoint-interval", "200ms") as c:
        kafka = Kafka(c)
        specs = {}
        for name in ["control", "t"]:
            kafka.create(name)
            specs[name] = c.create(name, {"n": "long"}, replicas=1, retention="15s", chunk="1s", source={"kafka": kafka.address})
            if name == "control":
                back_up(c)
        for name, spec in specs.items():
            kafka.produce(name, events(0, 10))
            need(until(lambda name=name: count(c, name) == 10, 12), "the events were not saved")
            update(c, spec, retention="1d")
        time.sleep(18)
        need(count(c) == 10, "the longer retention did not keep the events")
        log, ingesters = Path(c.role("coordinator")[0]["log"]).read_text(), c.role("ingester")
        stop_all(c)
        c.nodes = [node for node in c.nodes if node not in ingesters]
        need(restore(c).returncode == 0 and until(lambda: status_of(c, "control"), 60), "the restore failed")
        first = json.loads(re.search(r"changing rows table=t change=creation .* file=(.*)", log)[1])
        if "the present `retention`" in Path("docs/guides/catalog.md").read_text():
            first["retention"] = "1d"
        c.cli("table", "create", "-", stdin=json.dumps(first))
        for name in specs:
            c.cli("table", "hold", name)
        for node in ingesters:
            c.restart(node)
        for name, at, file in re.findall(r"changing rows table=(\w+) change=update \S+ offsets=(\d+) file=(.*)", log):
            c.cli("table", "hold", name, "--at", at, "--wait", "60s")
            c.cli("table", "update", "-", "--yes", stdin=file)
            c.cli("table", "hold", name, "--end")
        need(until(lambda: count(c, "control") == 10, 10), "the control lacks events")
        promised(until(lambda: count(c) == 10, 5), f"{count(c)} of 10 saved events count; {status_of(c)['too_old']} were too old")


run(main)
