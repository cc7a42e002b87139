#!/usr/bin/env python3
"""A replay stores rows in time that the retention had deleted for good, once the retention has been lengthened again.

Promise: T3, "Deleted rows never come back", and docs/concepts/operations.md, "A replay gives the rows that its events would have left if
they had never been rejected."
Cause: `Table::set_expiry` in catalog/src/expiry.rs adds the tombstone that takes over from `kept_from`, but does not call `note_removal`.
Right: of two events of one append and one time, the rejected one does not count after the replay if the valid one has been deleted.
"""
from _life import *

OLD = TODAY - 10 * DAY


def attempt(c, name, expires):
    """The events that count in the end. Event 1 is valid and event 2 is rejected."""
    table = c.create(name, {"n": "long", "cost": "long"}, source={"partitions": 1})
    c.append(name, [{"__time": OLD, "n": 1, "cost": 1}, {"__time": OLD, "n": 2, "cost": 1.5}])
    need(until(lambda: status(c, name)["replayable"] == 1), "no event was rejected")
    if expires:
        update(c, table, retention="5d")
        need(until(lambda: (it := status(c, name)["deleted_before"]) and millis(it) > OLD, 60), "the time was not deleted")
        update(c, table, retention="30d")
    else:
        need(delete(c, name, interval=between(OLD, OLD + DAY))[0] == 200, "the deletion failed")
    update(c, table, columns=[*table["columns"][:2], {"name": "cost", "type": "double"}])
    c.cli("table", "replay", name)
    return [n for n, in c.rows(f"SELECT n FROM {name} ORDER BY n")]


def main():
    with Cluster(*QUICK) as c:
        need(attempt(c, "control", False) == [], "the replay after a deletion of the interval stored a row")
        left = attempt(c, "t", True)
        promised(left == [], f"the retention deleted a day for good, and after a replay it has the events {left}")


run(main)
