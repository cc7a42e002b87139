#!/usr/bin/env python3
"""With `--explode`, an inferred table has no column for a field that only lone objects have, so its values are dropped without a note.

Promise: docs/guides/loading.md, "Inference reads the whole of each JSON or CSV file", and `--explode` makes "columns of the elements' members" (C8, A14).
Converters from XML write one item as an object and several as an array. The load makes a row of such an object, but inference has ignored its members.
Cause: `flatten` in crates/import/src/infer/propose.rs went by `field.elements` alone, if there are any, and not by `field.members` too.
Right: the discount is stored, or the load is refused.
"""
from harness import *

LONE = {"sku": "c", "discount": 15}


def main():
    with Cluster("--servers", "1", "--ingesters", "1", "--threads", "2") as c:

        def stored(table, items):
            orders = [{"time": "2024-01-01", "items": [{"sku": "a"}, {"sku": "b"}]}, {"time": "2024-01-02", "items": items}]
            file = c.file("orders.ndjson", "".join(json.dumps(order) + "\n" for order in orders))
            if c.cli("load", table, file, "--explode", "items", check=False).returncode == 0:
                return c.rows(f"SELECT * FROM {table} WHERE __time >= '2024-01-02'")[0][1:]

        need(stored("listed", [LONE]) == ["c", 15], "the control with an array of one is wrong")
        found = stored("lone", LONE)
        promised(found is None or 15 in found, f"{LONE} is stored as {found}, and the load succeeds")
        orders = [{"time": "2024-01-01", "a": [{"b": [{"sku": "a"}]}]}, {"time": "2024-01-02", "a": {"b": LONE}}]
        c.cli("load", "deep", c.file("deep.ndjson", "".join(json.dumps(order) + "\n" for order in orders)), "--explode", "a.b")
        promised(15 in (found := c.rows("SELECT * FROM deep WHERE __time >= '2024-01-02'")[0]), f"two levels deep, {LONE} is stored as {found}")


run(main)
