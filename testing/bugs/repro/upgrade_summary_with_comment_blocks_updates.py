#!/usr/bin/env python3
"""After an upgrade, a summary with a comment that is now refused keeps its table from getting another column.

Promise: docs/guides/roll-up.md, "Updating the table file leaves these summaries as they are".
Cause: `tokens` in crates/sql/src/parse.rs refuses the comment in every dialect. So `keep_refused_summaries` in summary.rs finds no dialect that gives the stored definition.
Right: an update that is taken.
"""
from _upgrade import *

KEYS = {"plain": "n + 2 /* a */", "nested": "n + 2 /* a /* b */ -- */\n", "returned": "n + 2 -- a\r b\n"}
TOTAL = "SUM(s * n)"


def main():
    with OldCluster(V0_3, *QUICK) as c:
        tables = []
        for name, key in KEYS.items():
            tables.append(c.create(name, {"n": "long", "s": "string"}, keep={"raw": "30d"}, summaries=[{"by": [key], "aggregates": ["COUNT(*)"]}, {"aggregates": [TOTAL]}]))
            c.load(name, [{"__time": TODAY - 99 * DAY, "n": 3, "s": "2"}])
        for name in KEYS:
            rolled_up(c, name)
        c.upgrade()
        for table in tables:
            name = table["name"]
            check = need if name == "plain" else promised
            for query, right in (f"SELECT {TOTAL} FROM {name}", [[6]]), (f"SELECT n + 2, COUNT(*) FROM {name} GROUP BY 1", [[5, 1]]):
                reply = c.sql(query)[1]
                check(reply.get("rows") == right, f"{query} got {reply}")
            table["columns"].append({"name": "more", "type": "long"})
            code, reply = c.call(f"/v1/tables/{name}", table, method="PUT")
            check(code == 200, f"an update of {name} got {code} {reply}")


run(main)
