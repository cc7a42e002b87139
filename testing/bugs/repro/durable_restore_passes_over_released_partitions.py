#!/usr/bin/env python3
"""After a restore, the released events of built-in partitions that were added since the backup are missing, and nothing stops or says so.

Promise: G7, docs/guides/catalog.md, "If the log no longer has them, the partition stops and says so", and "A table that has gained
built-in partitions since the backup gets them back within 15 s".
Cause: `Index::ends` in log/src/builtin/index.rs lists only partitions that still have records, so `reconcile_log_once` never learns of one
whose events have all been released, as they are two minutes after their handoff. The partition does not come back either.
Right: it comes back and stops, as it does in the control, whose backup has it already.
"""
from _durable import *

FLAGS = [*SMALL, "--seal-lag", "1s", "--release-after", "1s", "--checkpoint-interval", "200ms"]


def main():
    with Cluster(*FLAGS) as c:
        names = ["control", "t"]
        tables = {name: c.create(name, {"n": "long"}, chunk="1s", source={"partitions": 2 if name == "control" else 1}) for name in names}
        for name in names:
            c.append(name, events(0, 100))
        need(until(lambda: all(offsets(c, name).get("cut") == 100 for name in names)), "the first events were not handed off")
        back_up(c)
        for name, table in tables.items():
            table["source"]["partitions"] = 2
            c.cli("table", "update", c.file("next.json", json.dumps(table)))
            c.append(name, [{**it, "pad": "in-the-added-partition"} for it in events(100, 100)], 1)
        need(until(lambda: all(count(c, name) == 200 for name in names)), "the later events do not count")
        is_in_log = lambda: sh(f"grep -rla in-the-added-partition {c.role('log')[0]['dir']}", check=False)
        need(until(lambda: not is_in_log(), 90, 0.5), "the log did not release the events")
        need(restore(c).returncode == 0, "the takeover failed")
        is_said = lambda name: (it := status_of(c, name)).get("problem") or any(p["state"] == "stopped" for p in it.get("partitions", []))
        need(until(lambda: is_said("control"), 60), "the control's partition did not stop")
        until(lambda: is_said("t"), 20, 0.5)
        it = status_of(c)
        states = [p["state"] for p in it["partitions"]]
        promised(is_said("t"), f"{count(c)} of 200 acknowledged events count after the restore; the partitions are {states}, with a lag of {it['lag']} and no problem")


run(main)
