#!/usr/bin/env python3
"""A replay judges an event by a column that was added after its rejection, in which its stored neighbours have null.

Promise: docs/concepts/operations.md, "A replay gives the rows that its events would have left if they had never been rejected", and
docs/guides/changing-tables.md, "A row is stored only if it is spared ... by every [definition] from its rejection to the deletion."
Cause: adding a plain column leaves no former reading (`TableSpec::is_reshaped_by`), and `gather` in broker/src/former_rows.rs takes a column
that a definition lacks for a value that it could not read. So nothing asks what the deletion says of null.
Right: of two like events of one append, the rejected one does not count if the valid one was deleted, and is not discarded if that was spared.
"""
from _life import *


def attempt(c, name, is_added_later, condition):
    """The events that count in the end, and how many are held back. Event 1 is valid and event 2 is rejected."""
    table = c.create(name, {"n": "long", "cost": "long", **({} if is_added_later else {"app": "string"})}, source={"partitions": 1})
    c.append(name, [{"__time": TODAY, "n": 1, "cost": 1, "app": "web"}, {"__time": TODAY, "n": 2, "cost": 1.5, "app": "web"}])
    need(until(lambda: status(c, name)["replayable"] == 1), "no event was rejected")
    if is_added_later:
        update(c, table, columns=[*table["columns"], {"name": "app", "type": "string"}])
    need(delete(c, name, where=condition)[0] == 200, "the deletion failed")
    update(c, table, columns=[{**it, "type": "double"} if it["name"] == "cost" else it for it in table["columns"]])
    c.cli("table", "replay", name, check=False)
    return [n for n, in c.rows(f"SELECT n FROM {name} ORDER BY n")], status(c, name)["replayable"]


def main():
    with Cluster(*QUICK) as c:
        need(attempt(c, "kept", False, "app IS NULL") == ([1, 2], 0), "the first control lacks an event")
        need(attempt(c, "gone", False, "app = 'web'") == ([], 0), "the second control has an event")
        left, _ = attempt(c, "back", True, "app IS NULL")
        promised(left == [], f"a deletion removed all rows from before a column was added, and after a replay the table has the events {left}")
        found = attempt(c, "lost", True, "app = 'web'")
        promised(found != ([1], 0), "a deletion spared all rows from before a column was added, and the replay discarded their rejected neighbour")


run(main)
