#!/usr/bin/env python3
"""The restore of a backup from before an upgrade cannot be done as the guide says: the finish needs the ingesters, and a hold the finish.

Promise: docs/guides/catalog.md: "Start all nodes but the ingesters", and "If the backup is from before `baton upgrade finish`,
finish before step 7", which starts them. The finish is refused: "ingester-0 is silent (start it, or run `baton node forget`)".
Whoever starts it has the table read past every logged change, so that the repeated deletion removes later events.
Right: by the guide's steps, the finish and the hold work, and the table is read on from there.
"""
from pathlib import Path

from _durable import SMALL, back_up, count, events, restore, status_of, stop_all
from _upgrade import V0_4, OldCluster
from harness import need, promised, run, until


def main():
    with OldCluster(V0_4, *SMALL, "--servers", "1", "--ingesters", "1", "--release-after", "24h") as c:
        c.create("t", {"n": "long"}, replicas=1, source={"partitions": 1})
        c.append("t", events(0, 5))
        need(until(lambda: count(c) == 5), "the events were not saved")
        back_up(c)
        c.upgrade()
        c.append("t", events(5, 5))
        (ingester,) = c.role("ingester")
        stop_all(c)
        c.nodes.remove(ingester)
        need(restore(c).returncode == 0 and until(lambda: status_of(c), 60), "the restore failed")
        has_step = "baton node forget" in Path("docs/guides/catalog.md").read_text()
        forget = lambda: c.cli("node", "forget", ingester["name"], check=False).returncode == 0
        need(not has_step or until(forget), "the ingester was not forgotten")
        finish = lambda: c.cli("upgrade", "finish", check=False)
        if not until(lambda: finish().returncode == 0, 30):
            return promised(False, f"the finish before step 7 is refused: {finish().stderr.strip()}")
        c.cli("table", "hold", "t")
        c.nodes.append(ingester)
        c.restart(ingester)
        c.cli("table", "hold", "t", "--at", "8", "--wait", "60s")
        promised(count(c) == 8, f"{count(c)} events count at the hold, of 8")
        c.cli("table", "hold", "t", "--end")
        promised(until(lambda: count(c) == 10, 60), f"{count(c)} of 10 events count in the end")


run(main)
