#!/usr/bin/env python3
"""If one `as` or `where` of 0.3.0 is refused now, correcting it silently changes what the table's other computed columns store.

Promise: CHANGELOG.md, stored conditions keep their old meaning, and "So do computed columns, in topics and loads alike, until their own
text changes." No update of such a table is possible without that correction.
Cause: `keep_earlier_formulas` in sql/src/definitions/formulas.rs recompiled the whole former definition, and kept nothing if any part failed.
Right: each formula whose text and inputs are unchanged stays as it is stored.
"""
from _upgrade import *
from _durable import SMALL, count


def main():
    with OldCluster(V0_3, *SMALL) as c:
        conditions = {"control": "ARRAY_CONTAINS(tags, '5')", "t": "5 = ANY(tags)"}
        for name, condition in conditions.items():
            columns = {"n": "long", "s": "string", "tags": "string[]", "big": {"type": "boolean", "as": "s > 5.0"}}
            c.create(name, columns, source={"partitions": 1, "where": condition})
        c.upgrade()
        stored = {}
        for name in conditions:
            for n in 1, 2:
                c.append(name, [{"__time": now_ms(), "n": n, "s": "nan", "tags": ["5"]}])
                need(until(lambda: count(c, name) == n), "an event does not count")
                table = c.call(f"/v1/tables/{name}")[1]
                table["source"]["where"] = "ARRAY_CONTAINS(tags, '5') AND n > 0"
                update(c, table)
            stored[name] = [big for big, in c.rows(f"SELECT big FROM {name} ORDER BY n")]
        need(stored["control"][0] == stored["control"][1], f"the control's column changed: {stored}")
        promised(stored["t"][0] == stored["t"][1], f"one event gave {stored['t']} before and after an update of `where` alone")


run(main)
