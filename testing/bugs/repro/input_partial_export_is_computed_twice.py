#!/usr/bin/env python3
"""An untouched export with an added column is still computed twice, if it leaves out another computed column or has a row from before an `as`.

Promise: A14; CHANGELOG.md, an export that is loaded back "is now refused without `--holds`, also with added columns"; docs/guides/loading.md asks
for `--holds rows` only "if you have changed an export's computed values, or turned its times into numbers".
Cause: with a further field, `Fields::doubt` in import/src/input/fields.rs no longer heeds that the times are an export's. `of_rows` in
import/src/doubts.rs then needs every computed column, and takes one value without its mark, even in another column, for proof of events.
Right: the load is refused, as each is without the added column, or stores the exported values.
"""
from _durable import *
from _life import update


def main():
    with Cluster(*SMALL) as c:
        table = c.create("t", {"cost": {"type": "long", "as": "cost * 1000"}, "domain": "string"})
        c.load("t", [{"__time": now_ms(), "cost": 7, "domain": "Example.com"}], "--holds", "events")
        table["columns"][2]["as"] = "LOWER(domain)"
        update(c, table)

        def loaded_back(name, columns):
            c.cli("table", "create", c.file("copy.json", json.dumps({**table, "name": name})))
            c.cli("export", f"SELECT {columns} FROM t", path := f"{c.dir}/{name}.parquet")
            c.cli("load", name, path, check=False)
            return [cost for cost, in c.rows(f"SELECT cost FROM {name}")]

        for name, columns in ("some", "__time, cost"), ("every", "*"):
            need(loaded_back(name + "_control", columns) in ([], [7000]), "the control was computed twice")
            costs = loaded_back(name, columns + ", 'x' AS note")
            promised(costs in ([], [7000]), f"an export of {columns} and a note had the cost 7000, and was loaded back as {costs}")


run(main)
