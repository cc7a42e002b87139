#!/usr/bin/env python3
"""A replacement that is under way during `baton upgrade finish` makes a replay discard events that came after it began.

Promise: docs/guides/loading.md, "Events that are saved after the load began are kept", and changing-tables.md, a replay leaves out
only "the rows that a deletion or a replacement would have removed, had their events not been rejected".
Cause: before format 8, `Load::began` and `rejected_at` are both 0. `finish_load` in catalog/src/history.rs then notes a removal that
`covers` version 0, and so all records from before the finish, also those that lie above the replacement's fence.
Right: the event is stored, or held back.
"""
from _upgrade import *
from _durable import SMALL, count, status_of


def attempt(finishes_meanwhile):
    """Gives the rows and the kept events, of two events that came during a replacement."""
    with OldCluster(V0_3, *SMALL, "--rollback-window", "1s") as c:
        table = c.create("t", {"n": "long"}, source={"partitions": 1})
        (c.leave_unfinished if finishes_meanwhile else c.upgrade)()
        load = c.call("/v1/tables/t/loads", {"replace": f"{iso(TODAY - DAY)}/{iso(TODAY)}"})[1]["load"]
        c.append("t", [{"__time": TODAY - 5, "n": 1}, {"__time": TODAY - 5, "n": 1.5}])
        need(until(lambda: count(c) == 1), "the valid event does not count")
        if finishes_meanwhile:
            c.upgrade()
        need(c.call(f"/v1/tables/t/loads/{load}/finish", {"files": 0})[0] == 200, "the replacement failed")
        need(until(lambda: not any(it["restorable"] for it in status(c)["masks"])), "the replacement can still be undone")
        table["columns"][1]["type"] = "double"
        update(c, table)
        said = c.cli("table", "replay", "t", check=False)
        return count(c), status_of(c)["replayable"], " ".join(said.stdout.split())


def main():
    need(attempt(False)[0] == 2, "the control lacks an event")
    rows, kept, said = attempt(True)
    promised(rows + kept == 2, f"of 2 events that came after the replacement began, {rows} counts and {kept} are kept: {said}")


run(main)
