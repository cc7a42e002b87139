#!/usr/bin/env python3
"""A replay brings an erased person back after a new `from`, if the deletion's expression also reads a column that could not be read in her event.

Promise: docs/guides/changing-tables.md, a replay "does not bring back an erased person". Only "a value that could not be read then counts as
the first later definition reads it", and her `user_id` could be read.
Cause: broker/src/former_rows.rs read all columns of one comparison by one definition. If one of them had a fault, it took the others from
a later definition too, which disputed nothing.
Right: her row is left out or held back, as in the control, whose other column can be read. The same holds for the operands of an `as`,
and for an `as` or a column that came after the rejection.
"""
from _durable import *
from _life import update

REPLAY = object()


def attempt(c, name, guest_id):
    """Gives the e-mail addresses that the table has after the replay."""
    table = c.create(name, {"email": "string", "user_id": "long", "guest_id": "long", "cost": "long"}, source={"partitions": 1})
    columns = {it["name"]: it for it in table["columns"]}
    c.append(name, [{"__time": now_ms(), "email": "ann@example.com", "user_id": 7, "guest_id": guest_id, "cost": 1.5}])
    need(until(lambda: status_of(c, name).get("replayable")), "the event was not rejected")
    c.cli("table", "delete", name, "--where", "COALESCE(user_id, guest_id) = 7", "--yes")
    columns["user_id"]["from"] = "account.user"
    columns["guest_id"]["from"] = "account.guest"
    columns["cost"]["type"] = "double"
    update(c, table)
    c.cli("table", "replay", name, check=False)
    return [email for email, in c.rows(f"SELECT email FROM {name}")]


def history(c, name, first, event, *steps):
    """Ann's and Bob's events are rejected for their cost. A step is a deletion's condition, or changes to columns, or a replay.
    Gives the e-mail addresses that the table has after each replay."""
    table = c.create(name, {"email": "string", "user_id": "long", "guest_id": "long", **first, "cost": "long"}, source={"partitions": 1})
    people = [("ann", 7), ("bob", 8)]
    c.append(name, [{"__time": now_ms(), "email": email, "user_id": id, "cost": 1.5, **event} for email, id in people])
    need(until(lambda: status_of(c, name).get("replayable") == 2), "the events were not rejected")
    columns, found = {it["name"]: it for it in table["columns"]}, []
    columns["cost"]["type"] = "double"
    for step in steps:
        if step is REPLAY:
            c.cli("table", "replay", name, check=False)
            found.append([email for email, in c.rows(f"SELECT email FROM {name} ORDER BY 1")])
        elif isinstance(step, str):
            c.cli("table", "delete", name, "--where", step, "--yes")
        else:
            for column, change in step.items():
                columns.setdefault(column, {"name": column}).update(change)
            update(c, {**table, "columns": list(columns.values())})
    return found


def computed(sql):
    return {"person": {"type": "long", "as": sql}}


def check_histories(c):
    either, unreadable = computed("COALESCE(user_id, guest_id)"), {"guest_id": "n/a"}
    moved = {"user_id": {"from": "account.user"}, "guest_id": {"from": "account.guest"}}
    back, elsewhere = {"user_id": {"from": "user_id"}}, {"user_id": {"from": "account.user"}}
    widened = lambda plus: {"guest_id": {"type": "string"}, **computed(f"COALESCE(user_id, TRY_CAST(guest_id AS BIGINT)) + {plus}")}
    # Where Bob's event is held back at first, it is stored once the change has been undone.
    cases = {
        "undone": ({}, unreadable, "COALESCE(user_id, guest_id) = 7", moved, REPLAY, back, REPLAY),
        "operand_of_as": (either, unreadable, "person = 7", moved, REPLAY, back, REPLAY),
        "failing_as": (computed("user_id + 1 / guest_id"), {"guest_id": 0, "account": {"guest": 5}}, "person = 7", moved, REPLAY,
                       {**back, "guest_id": {"from": "guest_id"}, **computed("user_id + 1 / GREATEST(guest_id, 5)")}, REPLAY),
        "other_as": (either, unreadable, "person = 7", widened(1000), REPLAY),
        "mended_as": (either, unreadable, "person = 7", widened(0), REPLAY),
        "later_as": ({}, {}, {"user_id": {"as": "user_id + 100"}}, "user_id = 107", {"user_id": {"as": "user_id + 200"}}, REPLAY),
        "later_column": ({}, {}, elsewhere, computed("user_id"), "person = 7", REPLAY, back, REPLAY),
    }
    for name, case in cases.items():
        found = history(c, name, *case)
        promised(all("ann" not in it for it in found), f"{name}: after Ann was erased, the replays stored {found}")
        promised(found[-1] == ["bob"], f"{name}: no deletion covered Bob, but the replays stored {found}")


def main():
    with Cluster(*SMALL) as c:
        need((got := attempt(c, "control", 1)) == [], f"the control has {got}")
        got = attempt(c, "t", "n/a")
        promised(got == [], f"after user 7 was erased, the replay stored {got}")
        check_histories(c)


run(main)
