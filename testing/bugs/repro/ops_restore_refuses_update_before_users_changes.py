#!/usr/bin/env python3
"""A restore by the guide stops at an update that drops or widens a column which a grant of the backup reads.

Promise: BK3 (docs/guides/catalog.md). The grant had been changed before the update, but the guide repeats the changes to users last.
Cause: the order of steps 8 and 9. `check_update` refuses to drop a column of a row filter.
Right: the guide's steps work, as in the control, on which the user never had a row filter.
"""
import re
from pathlib import Path

from _access_kit import ADMIN, grant, new_user
from _durable import SMALL, back_up, restore, status_of, stop_all
from _life import update
from harness import Cluster, need, promised, run, until


def main():
    with Cluster(*SMALL, "--servers", "1", "--ingesters", "1", "--release-after", "24h", token=ADMIN) as c:
        specs = {name: c.create(name, {"n": "long", "k": "string"}, replicas=1, source={"partitions": 1}) for name in ["control", "t"]}
        new_user(c, "ann")
        grant(c, "ann", "control", ["read"])
        grant(c, "ann", "t", ["read"], "k = 'a'")
        back_up(c)
        grant(c, "ann", "t", ["read"], "n = 1")
        for spec in specs.values():
            update(c, spec, columns=spec["columns"][:2])
        log, ingesters = Path(c.role("coordinator")[0]["log"]).read_text(), c.role("ingester")
        stop_all(c)
        c.nodes = [node for node in c.nodes if node not in ingesters]
        need(restore(c).returncode == 0 and until(lambda: status_of(c), 60), "the restore failed")
        if re.search(r"\brevoke\b", Path("docs/guides/catalog.md").read_text(), re.IGNORECASE):
            grant(c, "ann", "t", [])
        for name in specs:
            c.cli("table", "hold", name)
        for node in ingesters:
            c.restart(node)
        for name, at, file in re.findall(r"changing rows table=(\w+) change=update \S+ offsets=(\d+) file=(.*)", log):
            c.cli("table", "hold", name, "--at", at, "--wait", "60s")
            done = c.cli("table", "update", "-", "--yes", stdin=file, check=False)
            (promised if name == "t" else need)(done.returncode == 0, f"the update of {name} was refused: {done.stderr}")


run(main)
