#!/usr/bin/env python3
"""An update that computes a column of `dedupe.by` in another way is taken, and repeats of earlier events then count twice.

Promise: DD1 and DD7 (docs/guides/deduplication.md).
Cause: `TableSpec::validate_dedupe_change` in crates/types/src/dedupe.rs compares only the names and types of the id's columns.
Right: the update is refused, or the repeats are dropped. An update of another column is taken.
"""
import json

from _keys_kit import SMALL, has_saved
from harness import Cluster, need, now_ms, promised, run


def main():
    with Cluster(*SMALL) as c:
        for name in ("id", "part", "note"):
            columns = {
                "k": "string",
                "part": {"type": "string", "as": "LOWER(k)", "stored": False},
                "id": {"type": "string", "as": "TRIM(part)", "stored": False},
                "note": {"type": "string", "as": "LOWER(k)"},
            }
            table = c.create(name, columns, dedupe={"by": ["id"], "within": "1h"}, source={"partitions": 1})
            c.append(name, [{"__time": now_ms(), "k": "Ab"}])
            need(has_saved(c, name, 1), "the event was not saved")
            next(it for it in table["columns"] if it["name"] == name)["as"] = "UPPER(k)"
            status, reply = c.call(f"/v1/tables/{name}", table, method="PUT")
            promised(status == 200 or name != "note" and "dedupe" in json.dumps(reply), f"the update of {name} got {status} {reply}")
            c.append(name, [{"__time": now_ms(), "k": "Ab"}])
            need(has_saved(c, name, 2), "the repeat was not read")
            promised(c.rows(f'SELECT COUNT(*) FROM "{name}"') == [[1]], f"after another `as` for {name}, a repeat counts")


run(main)
