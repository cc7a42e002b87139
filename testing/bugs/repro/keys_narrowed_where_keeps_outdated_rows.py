#!/usr/bin/env python3
"""If a table with a key is given a narrower `source.where`, the rows of the keys that it leaves out stay for good, outdated or deleted.

Promise: KY1 and KY2. docs/guides/changing-rows.md lets `where` read only the key's columns, "since a change that it left out would leave an outdated row".
Cause: `Table::check_update_with_key` in crates/catalog/src/keyed/mod.rs takes a new `where` although the table has rows.
Right: the update is refused or asks to be confirmed, or no outdated row shows.
"""
from _keys_kit import SMALL, create, has_saved
from harness import Cluster, need, promised, run


def outdated(c, name, where):
    table = create(c, name, {"id": "long", "state": "string"}, key=["id"], deleted="state = 'gone'", source={"partitions": 1})
    c.append(name, [{"id": id, "state": "old"} for id in range(4)])
    need(has_saved(c, name, 4), "the rows were not saved")
    status, reply = c.call(f"/v1/tables/{name}", {**table, "source": {"partitions": 1, "where": where}}, method="PUT")
    need(status in (200, 400, 409), f"the update got {status} {reply}")
    c.append(name, [{"id": id, "state": "gone" if id % 2 else "new"} for id in range(4)])
    need(has_saved(c, name, 8), "the changes were not saved")
    return c.rows(f"SELECT id, state FROM {name} WHERE state = 'old' ORDER BY 1")


def main():
    with Cluster(*SMALL) as c:
        need(not outdated(c, "control", "id < 9"), "the control has outdated rows")
        rows = outdated(c, "t", "id < 2")
        promised(not rows, f"one of these keys has been changed and the other deleted, but the table has {rows}")
        table = c.call("/v1/tables/t")[1]
        table["columns"][1]["as"] = "UPPER(state)"
        promised(c.call("/v1/tables/t", table, method="PUT")[0] != 200, "a column of `deleted` took a new `as`, after which no deletion would count")


run(main)
