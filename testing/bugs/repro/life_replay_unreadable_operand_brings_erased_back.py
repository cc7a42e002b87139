#!/usr/bin/env python3
"""A replay brings an erased person back after a new `from`, if the deletion's expression also reads a column that could not be read in her event.

Promise: docs/guides/changing-tables.md, a replay "does not bring back an erased person". Only "a value that could not be read then counts as
the first later definition reads it", and her `user_id` could be read.
Cause: `FormerRows::read` in broker/src/former_rows.rs reads all columns of one comparison by one definition. If one of them has a fault,
it takes the others from a later definition too, which disputes nothing.
Right: her row is left out or held back, as in the control, whose other column can be read.
"""
from _durable import *
from _life import update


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


def main():
    with Cluster(*SMALL) as c:
        need((got := attempt(c, "control", 1)) == [], f"the control has {got}")
        got = attempt(c, "t", "n/a")
        promised(got == [], f"after user 7 was erased, the replay stored {got}")


run(main)
