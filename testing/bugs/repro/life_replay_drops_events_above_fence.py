#!/usr/bin/env python3
"""A replay discards rejected events from above a replacement's fence, if they were saved in the commit that began it.

Promise: C9, "keeps events that were saved after it began", and docs/concepts/operations.md, "A replay gives the rows that its events would
have left if they had never been rejected."
Cause: `Removal::covers` is a version, and covers records with `rejected_at <= covers`. The fence is taken when the op is applied, so a
checkpoint later in the same commit is above the fence and yet covered. A long --commit-interval only makes that likelier.
Right: of two events of one append, the rejected one counts after the replay if the valid one has stayed.
"""
import threading
from _life import *

DAY_BEFORE = TODAY - DAY


def attempt(c, name, is_at_once):
    """The events that count in the end. Event 1 is valid and event 2 is rejected, and both are of one append."""
    table, begun = c.create(name, {"n": "long", "cost": "long"}, source={"partitions": 1}), []
    c.append(name, [{"__time": TODAY, "n": 0}])
    need(until(lambda: c.rows(f"SELECT n FROM {name}"), 60, 0.02), "the first event does not count")
    begin = threading.Thread(target=lambda: begun.extend(c.call(f"/v1/tables/{name}/loads", {"replace": between(DAY_BEFORE, TODAY)})))
    begin.start()
    begin.join(0.2 if is_at_once else None)
    c.append(name, [{"__time": DAY_BEFORE, "n": 1, "cost": 1}, {"__time": DAY_BEFORE, "n": 2, "cost": 1.5}])
    begin.join()
    need(begun[0] == 200 and until(lambda: status(c, name)["replayable"] == 1), f"no event was rejected, or the replacement got {begun}")
    need(c.call(f"/v1/tables/{name}/loads/{begun[1]['load']}/finish", {"files": 0})[0] == 200, "the replacement failed")
    need(until(lambda: not any(it["restorable"] for it in status(c, name)["masks"]), 60), "the replacement can still be undone")
    update(c, table, columns=[*table["columns"][:2], {"name": "cost", "type": "double"}])
    print(c.cli("table", "replay", name).stderr.strip())
    return [n for n, in c.rows(f"SELECT n FROM {name} WHERE n > 0 ORDER BY n")]


def main():
    with Cluster("--commit-interval", "1s", "--checkpoint-interval", "100ms", "--rollback-window", "1s", "--threads", "2", "--memory", "1GiB") as c:
        need(attempt(c, "control", False) == [1, 2], "the control lacks an event")
        for turn in range(3):
            if not promised(attempt(c, f"t{turn}", True) != [1], "a replacement kept an append's valid event, and the replay discarded its rejected one"):
                return


run(main)
