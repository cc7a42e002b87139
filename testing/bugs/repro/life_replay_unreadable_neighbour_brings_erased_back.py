#!/usr/bin/env python3
"""A replay brings an erased person back after a new `from`, if that column could not be read in another element of her event.

Promise: docs/guides/changing-tables.md, a replay "does not bring back an erased person". Only "a value that could not be read then counts as
the first later definition reads it", and hers could be read.
Cause: `FormerRows::read` in broker/src/former_rows.rs gives up a definition for the whole record if any row has a fault, and then takes
the present one, which disputes nothing. `TableSpec::reading_only` also drops the `where`, so elements that were filtered out now have faults.
Right: her row is left out or held back, as in the control, whose event lacks the other element.
"""
from _durable import *
from _life import update


def attempt(c, name, others, formula=None, **source):
    """Gives the e-mail addresses that the table has after the replay."""
    fields = [("kind", "string"), ("user_id", "long"), ("email", "string")]
    of_guests = {field: {"type": kind, "from": f"guests.{field}"} for field, kind in fields}
    table = c.create(name, {**of_guests, "cost": "long"}, source={"partitions": 1, "explode": "guests", **source})
    columns = {it["name"]: it for it in table["columns"]}
    if formula:
        columns["user_id"]["as"] = formula
        update(c, table)
    c.append(name, [{"__time": now_ms(), "cost": 1.5, "guests": [{"kind": "member", "user_id": 7, "email": "ann@example.com"}, *others]}])
    need(until(lambda: status_of(c, name).get("replayable")), "the event was not rejected")
    c.cli("table", "delete", name, "--where", "user_id = 7", "--yes")
    columns["user_id"]["from"] = "guests.account"
    columns["cost"]["type"] = "double"
    update(c, table)
    c.cli("table", "replay", name, check=False)
    return [email for email, in c.rows(f"SELECT email FROM {name} WHERE email IS NOT NULL")]


def main():
    bot = {"kind": "bot", "user_id": "n/a"}
    with Cluster(*SMALL) as c:
        need((got := attempt(c, "control", [])) == [], f"the control has {got}")
        for name, source in [("filtered", {"where": "kind = 'member'"}), ("unfiltered", {})]:
            got = attempt(c, name, [bot], **source)
            promised(got == [], f"{name}: after user 7 was erased, the replay stored {got}")
        for name, user_id in [("operand", "n/a"), ("formula", 0)]:
            got = attempt(c, name, [{"user_id": user_id}], formula="49 / user_id")
            promised(got == [], f"{name}: after user 7 was erased, the replay stored {got}")


run(main)
