#!/usr/bin/env python3
"""A restore by the guide silently loses every append of a table that was created after the backup, but before `baton upgrade finish`.

Promise: BK3 (docs/guides/catalog.md): events are read again "if the log still has them. Otherwise the partition stops and says so."
Cause: before format 10 a table without `dedupe` has no `id_routing`, so its line has no identity (`Table::identity` in catalog/src/identity.rs).
Right: the events count, as in the control, which was created just after the finish.
"""
import re
from pathlib import Path

from _durable import SMALL, back_up, count, events, restore, status_of, stop_all
from _upgrade import V0_4, OldCluster
from harness import need, promised, run, until


def main():
    with OldCluster(V0_4, *SMALL, "--servers", "1", "--ingesters", "1", "--release-after", "24h") as c:
        create = lambda name: c.create(name, {"n": "long"}, replicas=1, source={"partitions": 1})
        create("first")
        back_up(c)
        c.upgrade(finish=False)
        create("t")
        c.finish()
        create("control")
        for table in ["t", "control"]:
            c.append(table, events(0, 10))
            need(until(lambda table=table: count(c, table) == 10), "the events were not saved")
        log, ingesters = Path(c.log.name).read_text(), c.role("ingester")
        stop_all(c)
        c.nodes = [node for node in c.nodes if node not in ingesters]
        need(restore(c).returncode == 0 and until(lambda: status_of(c, "first"), 60), "the restore failed")
        for node in ingesters:
            need(until(lambda node=node: c.cli("node", "forget", node["name"], check=False).returncode == 0, 30, 1), "an ingester stays")
        c.finish()
        for identity, file in re.findall(r"changing rows table=\w+ change=creation version=\d+(?: identity=(\S+))? file=(.*)", log):
            c.cli("table", "create", "-", *(["--identity", identity] if identity else []), stdin=file)
        for node in ingesters:
            c.restart(node)
        need(until(lambda: count(c, "control") == 10, 60), "the control's events were not read again")
        promised(until(lambda: count(c) == 10, 10), f"{count(c)} of 10 saved events count, and the partition is {status_of(c)['partitions'][0]['state']}")


run(main)
