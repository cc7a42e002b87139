#!/usr/bin/env python3
"""A replay discards rows of an exploded event that no deletion covered, or holds the event back for good although both definitions agree.

Promise: docs/guides/changing-tables.md, "A replay leaves out the rows that a deletion or a replacement would have removed", and an event
is held back "if one of its rows lies in a later deletion by the table's present definition but not by the one that rejected it, or the
other way round".
Cause: `FormerRows::of_part` in broker/src/former_rows.rs keeps one verdict for a record (`matches |=`), and `ReplayBatch::next_files`
compares each present row with that. If one row matched formerly and all match now, nothing is disputed and all are discarded. If the same
one of two rows matches both times, the other is disputed, after any change of the column: also a rename, or a widening, which cannot be undone.
Right: rows are compared one by one. In each control the event is valid, and the same steps leave its row "pen".
"""
from _durable import *
from _life import update


def other_field(c, table, columns):
    c.cli("table", "delete", table["name"], "--where", "code IS NULL", "--yes")
    columns["code"]["from"] = "items.sku"


def widened(c, table, columns):
    columns["amount"]["type"] = "double"
    update(c, table)
    c.cli("table", "delete", table["name"], "--where", "amount > 100", "--yes")


def renamed(c, table, columns):
    c.cli("table", "delete", table["name"], "--where", "amount > 100", "--yes")
    columns["amount"].update(name="quantity", was="amount")


def attempt(c, steps, is_rejected):
    """Gives the items that the table has after the replay, and how many events are still kept."""
    name = f"{steps.__name__}_{int(is_rejected)}"
    of_items = {field: {"type": kind, "from": f"items.{field}"} for field, kind in [("item", "string"), ("code", "string"), ("amount", "long")]}
    table = c.create(name, {**of_items, "cost": "long"}, source={"partitions": 1, "explode": "items"})
    columns = {it["name"]: it for it in table["columns"]}
    items = [{"item": "pen", "code": "p1", "amount": 5}, {"item": "junk", "amount": 200}]
    c.append(name, [{"__time": now_ms(), "cost": 1.5 if is_rejected else 1, "items": items}])
    need(until(lambda: status_of(c, name).get("replayable") if is_rejected else count(c, name)), "the event was not read")
    steps(c, table, columns)
    columns["cost"]["type"] = "double"
    update(c, table)
    c.cli("table", "replay", name, check=False)
    return [item for item, in c.rows(f"SELECT item FROM {name}")], status_of(c, name)["replayable"]


def main():
    stored, held = (["pen"], 0), ([], 1)
    with Cluster(*SMALL) as c:
        for steps, right in [(other_field, [stored, held]), (widened, [stored]), (renamed, [stored])]:
            need((got := attempt(c, steps, False)) == stored, f"the control of {steps.__name__} has {got}")
            got = attempt(c, steps, True)
            promised(got in right, f"{steps.__name__}: no deletion covered the row 'pen', but the replay stored {got[0]} and kept {got[1]} events")


run(main)
