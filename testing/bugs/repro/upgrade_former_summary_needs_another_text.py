#!/usr/bin/env python3
"""Some summaries of 0.3.0 no longer answer the texts that they answered there, so rolled-up days give `rows_gone`.

Promise: docs/guides/roll-up.md, a summary goes on answering what it keeps.
Cause: these texts now compile to other expressions. crates/sql/src/earlier.rs pairs those with the stored ones by the summary's text. A summary
that has left the table file has none, and the text that is made from its expressions is not the query's.
Right: the answers from before the upgrade.
"""
from _upgrade import *

VALUE = "JSON_VALUE(j, '$.k')"
SUMMARIES = {  # The key and the aggregate.
    "control": ("n", f"SUM({VALUE} * n)"),
    "overlap": ("tags && s", "SUM(n)"),
    "elements": ("ARRAY[n, '0']", "SUM(n)"),
    "negative": ("n", f"SUM(-{VALUE} * n)"),
    "text": ("n", f"SUM({VALUE} + s)"),
}
RETURNING = "SUM(JSON_VALUE(j, '$.k' RETURNING DOUBLE) * n)"


def main():
    with OldCluster(V0_3, *QUICK) as c:
        def answer(name, key, aggregate):
            reply = c.sql(f"SELECT {key}, {aggregate} FROM {name} GROUP BY 1 ORDER BY 2")[1]
            return reply.get("rows", reply.get("code"))

        asked = {**SUMMARIES, "declared": SUMMARIES["control"]}
        for name, (key, aggregate) in {**SUMMARIES, "declared": ("n", RETURNING)}.items():
            c.create(name, {"n": "long", "j": "json", "s": "string", "tags": "string[]"}, keep={"raw": "30d"}, summaries=[{"by": [key], "aggregates": [aggregate]}])
            c.load(name, [{"__time": TODAY - 99 * DAY, "n": n, "j": {"k": 2}, "s": "1", "tags": ["1"]} for n in (2, 4)])
        need(until(lambda: all(c.sql(f"SELECT tags, j FROM {name}")[1].get("code") == "rows_gone" for name in asked), 60), "the days were not rolled up")
        right = {name: answer(name, *parts) for name, parts in asked.items()}
        need(all(isinstance(it, list) for it in right.values()), f"the earlier release gave {right}")
        c.upgrade()
        for name in SUMMARIES:
            update(c, c.call(f"/v1/tables/{name}")[1], summaries=[{"by": ["s"], "aggregates": ["COUNT(*)"]}])
        for name, parts in asked.items():
            given = answer(name, *parts)
            (need if name == "control" else promised)(given == right[name], f"{parts} gave {given}, not {right[name]}")


run(main)
