#!/usr/bin/env python3
"""Once the spent `was` of a rename is taken out of the owner's table file, the column silently stores null for every new event.

Promise: CH2 (docs/guides/changing-tables.md): "A renamed column goes on reading the same field, until you change its `from`."
docs/reference/table-file.md has `was` only "in an update that renames" the column.
Cause: `TableSpec::succeeding` in crates/types/src/shaping/evolution.rs gives the column its implied `from` only while the file
has `was`. A later file, which never had a `from`, silently points the column at the field of its new name, which no producer sends.
Right: the column goes on reading its field, or that update is refused until it says which field it means.
"""
import json

from harness import Cluster, need, now_ms, promised, run, until


def spend_after(c, name, later_column):
    table = c.create(name, {"cost": "long"})
    time_column = table["columns"][0]
    table["columns"] = [time_column, {"name": "spend", "type": "long", "was": "cost"}]
    c.cli("table", "update", "-", stdin=json.dumps(table))
    c.append(name, [{"__time": now_ms(), "cost": 1}])
    need(until(lambda: c.rows(f"SELECT spend FROM {name}") == [[1]]), "the renamed column did not read its field")
    table["columns"] = [time_column, later_column, {"name": "country", "type": "string"}]
    c.cli("table", "update", "-", stdin=json.dumps(table), check="was" in later_column)
    c.append(name, [{"__time": now_ms(), "cost": 2}])
    need(until(lambda: c.rows(f"SELECT COUNT(*) FROM {name}") == [[2]]), "the second event was not saved")
    return c.rows(f"SELECT SUM(spend) FROM {name}")[0][0]


def main():
    with Cluster("--threads", "2", "--memory", "2GiB") as c:
        column = {"name": "spend", "type": "long"}
        need(spend_after(c, "control", {**column, "was": "cost"}) == 3, "the control, which keeps its was, lost a value")
        total = spend_after(c, "t", column)
        promised(total == 3, f"SUM(spend) is {total} for events that cost 1 and 2, and nothing was refused or rejected")


run(main)
