#!/usr/bin/env python3
"""A replay brings an erased person back if her column got another `from` before the erasure, an input of its `as` was widened, or `__time` moved.

Promise: docs/guides/changing-tables.md, "A replay leaves out the rows that a deletion or a replacement would have removed, had their
events not been rejected. So it does not bring back an erased person", and "Once your producers use the new name, change `from`".
Cause: `Table::note_removal` in catalog/src/removal.rs noted how the columns were read at the deletion, not when the records were
rejected, so a change in between went unseen. It left out the types of a formula's inputs, and the reading of `__time`.
Right: her event is left out or held back, and the other is stored. In each control they are valid, and the same steps erase hers.
"""
from _durable import *
from _life import TODAY, between, update


def from_before_the_erasure(c, table, columns):
    columns["user_id"]["from"] = "account"
    update(c, table)
    c.cli("table", "delete", table["name"], "--where", "user_id = 7", "--yes")


def widened_input(c, table, columns):
    c.cli("table", "delete", table["name"], "--where", "person = 'u7'", "--yes")
    columns["user_id"]["type"] = "double"


def time_from_another_field(c, table, columns):
    c.cli("table", "delete", table["name"], "--where", "user_id = 7", "--interval", between(TODAY - DAY, TODAY), "--yes")
    columns["__time"]["from"] = "received"


def widened_before_the_erasure(c, table, columns):
    columns["user_id"]["type"] = "string"
    update(c, table)
    c.cli("table", "delete", table["name"], "--where", "user_id = '7'", "--yes")


def attempt(c, steps, is_rejected):
    """Gives the e-mail addresses that the table has after the replay."""
    name = f"{steps.__name__}_{int(is_rejected)}"
    person = {"type": "string", "as": "CONCAT('u', user_id)"}
    table = c.create(name, {"user_id": "long", "person": person, "email": "string", "cost": "long"}, source={"partitions": 1})
    columns = {it["name"]: it for it in table["columns"]}
    event = {"__time": TODAY - 5, "received": TODAY + 5, "cost": 1.5 if is_rejected else 1}
    c.append(name, [{**event, "user_id": 7.0, "email": "ann@example.com"}, {**event, "user_id": 8, "email": "bob@example.com"}])
    need(until(lambda: (status_of(c, name).get("replayable") if is_rejected else count(c, name)) == 2), "the events were not read")
    steps(c, table, columns)
    columns["cost"]["type"] = "double"
    update(c, table)
    c.cli("table", "replay", name, check=False)
    return sorted(email for email, in c.rows(f"SELECT email FROM {name}"))


def unreadable_time(c):
    """A time that was the reason for the rejection is judged as it reads now, and the other columns as they read then."""
    table = c.create("t", {"user_id": "long", "n": "long"}, source={"partitions": 1})
    events = [(TODAY - 5, 7), (TODAY - 5, 8), (TODAY + 5, 7)]
    c.append("t", [{"when": when, "user_id": user, "n": n} for n, (when, user) in enumerate(events)])
    need(until(lambda: status_of(c, "t").get("replayable") == 3), "the events were not rejected")
    c.cli("table", "delete", "t", "--where", "user_id = 7", "--interval", between(TODAY - DAY, TODAY), "--yes")
    table["columns"][0]["from"] = "when"
    for user_field, kept in [("account", 1), ("user_id", 0)]:
        table["columns"][1]["from"] = user_field
        update(c, table)
        c.cli("table", "replay", "t", check=False)
        got = c.rows("SELECT n FROM t ORDER BY 1"), status_of(c, "t")["replayable"]
        promised(got == ([[1], [2]], kept), f"with the user from {user_field}, the rows and the kept events are {got}")


def main():
    with Cluster(*SMALL) as c:
        for steps in [from_before_the_erasure, widened_input, time_from_another_field, widened_before_the_erasure]:
            need((got := attempt(c, steps, False)) == ["bob@example.com"], f"the control of {steps.__name__} has {got}")
            got = attempt(c, steps, True)
            promised(got == ["bob@example.com"], f"{steps.__name__}: after user 7 was erased, the replay stored {got}")
        unreadable_time(c)


run(main)
