#!/usr/bin/env python3
"""After a change of `explode`, a replay holds back all events from before a deletion, even if its columns lie beside the array.

Promise: docs/guides/changing-tables.md, an event is held back only if the new definition changes whether a deletion covers it.
Cause: `TableSpec::reading_of` in types/src/shaping/mod.rs counted `explode` for every column.
Right: a deletion by a column beside the array is applied exactly. One by a column within the array holds the events back if the former
definition could read that column, and gave another answer. If it could not, the column has only its present values.
"""
from _durable import *


def attempt(c, name, condition, former_path="items.name"):
    """Gives the users that the table has after the replay, and how many events are still kept."""
    table = c.create(name, {"user_id": "long", "item": "string", "cost": "long"}, source={"partitions": 1})
    table["columns"][2]["from"] = former_path
    update = lambda: c.cli("table", "update", c.file("next.json", json.dumps(table)), "--yes")
    update()
    c.append(name, [{"__time": now_ms(), "user_id": id, "items": [{"name": "a"}, {"name": "b"}], "cost": 1.5} for id in (7, 8)])
    need(until(lambda: status_of(c, name).get("replayable") == 2), "the events were not rejected")
    c.cli("table", "delete", name, "--where", condition, "--yes")
    table["source"]["explode"] = "items"
    table["columns"][2]["from"] = "items.name"
    table["columns"][3]["type"] = "double"
    update()
    c.cli("table", "replay", name)
    return [id for id, in c.rows(f"SELECT user_id FROM {name} ORDER BY 1")], status_of(c, name)["replayable"]


def main():
    with Cluster(*SMALL) as c:
        within, beside = attempt(c, "inside", "item IS NULL", "items[2].name"), attempt(c, "beside", "user_id = 7")
        promised(within == ([], 2), f"after a deletion by a column of the array, the replay stored and kept {within}")
        promised(beside == ([8, 8], 0), f"after user 7 was erased, the replay stored and kept {beside}")
        unreadable = attempt(c, "unreadable", "item = 'a' OR item IS NULL")
        promised(unreadable == ([7, 8], 0), f"after a deletion by a column that could not be read, the replay stored and kept {unreadable}")


run(main)
