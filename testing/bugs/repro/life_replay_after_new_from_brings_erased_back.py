#!/usr/bin/env python3
"""A replay brings an erased person back if the column of the deletion's condition has got another `from` or `as` since.

Promise: docs/guides/changing-tables.md, "A replay leaves out the rows that a deletion or a replacement would have removed, had their
events not been rejected. So it does not bring back an erased person". The same page advises "Once your producers use the new name,
change `from`".
Cause: `Table::replay_rules` in catalog/src/removal.rs doubted a removal only if a column was dropped or widened (`are_current`). The
kept record is shaped by the present definition, in which the column is null or another value, so the stored condition misses it.
The other way round, a condition such as `IS NULL` then matches, and events that no deletion covered are discarded.
Right: such events are judged by the definition of the deletion's time, or held back.
"""
from _durable import *


def attempt(c, name, user_column, condition):
    """Gives the e-mail addresses that the table has after the replay, and how many events are still kept."""
    table = c.create(name, {"user_id": "long", "email": "string", "cost": "long"}, source={"partitions": 1})
    people = [(7, "ann@example.com"), (8, "bob@example.com")]
    c.append(name, [{"__time": now_ms(), "user_id": id, "email": email, "cost": 1.5} for id, email in people])
    need(until(lambda: status_of(c, name).get("replayable") == 2), "the events were not rejected")
    c.cli("table", "delete", name, "--where", condition, "--yes")
    table["columns"][1].update(user_column)
    table["columns"][3]["type"] = "double"
    c.cli("table", "update", c.file("next.json", json.dumps(table)), "--yes")
    c.cli("table", "replay", name)
    return sorted(email for email, in c.rows(f"SELECT email FROM {name}")), status_of(c, name)["replayable"]


def main():
    with Cluster(*SMALL) as c:
        renamed = {"name": "account", "was": "user_id"}
        need(attempt(c, "control", renamed, "user_id = 7") == (["bob@example.com"], 0), "the control's replay is wrong")
        for name, column in [("moved", {**renamed, "from": "account"}), ("computed", {"as": "user_id + 1000000"})]:
            emails, _ = attempt(c, name, column, "user_id = 7")
            promised("ann@example.com" not in emails, f"after user 7 was erased and her column got {column}, the replay stored {emails}")
        emails, kept = attempt(c, "anonymous", {**renamed, "from": "account"}, "user_id IS NULL")
        promised(len(emails) + kept == 2, f"a deletion that covered neither event left {len(emails)} of 2 stored and {kept} kept")


run(main)
