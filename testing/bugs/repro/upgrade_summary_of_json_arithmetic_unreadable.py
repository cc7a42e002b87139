#!/usr/bin/env python3
"""A summary of 0.3.0 with arithmetic on JSON_VALUE must answer its own text: during an upgrade, after it, and once it has left the table file.

Promise: docs/guides/roll-up.md, "A summary keeps the meaning that its SQL had in the release that compiled it".
Cause: since the fix of sql_json_arithmetic_still_rounds_longs.py, such a text compiles to other expressions than the stored ones.
Right: the answers from before the upgrade.
"""
from _upgrade import *

VALUE = "JSON_VALUE(j, '$.k')"
SUMMARIES = {  # The key, the aggregate and the condition.
    "product": (None, f"SUM({VALUE} * n)", None),
    "remainder": (f"{VALUE} % 10", "COUNT(*)", None),
    "filtered": (None, "COUNT(*)", f"{VALUE} * 2 > 3"),
    "rounded": (f"ROUND({VALUE})", f"MAX(ABS({VALUE}))", None),
    "mean": (None, f"AVG(({VALUE} + 1) / n)", None),
}


def main():
    with OldCluster(V0_3, *QUICK) as c:
        def answer(name, key, aggregate, condition):
            rest = f"{aggregate} FROM {name}" + (f" WHERE {condition}" if condition else "")
            reply = c.sql(f"SELECT {key}, {rest} GROUP BY 1" if key else f"SELECT {rest}")[1]
            return reply.get("rows", reply.get("code"))

        answers = lambda: {name: answer(name, *parts) for name, parts in SUMMARIES.items()}
        for name, (key, aggregate, condition) in SUMMARIES.items():
            summary = {"by": [key] if key else [], "aggregates": [aggregate], **({"where": condition} if condition else {})}
            c.create(name, {"n": "long", "j": "json"}, keep={"raw": "30d"}, summaries=[summary])
            c.load(name, [{"__time": TODAY - 99 * DAY, "n": n, "j": {"k": 2}} for n in (2, 4)])
        need(until(lambda: all(c.sql(f"SELECT n FROM {name}")[1].get("code") == "rows_gone" for name in SUMMARIES), 60), "the days were not rolled up")
        right = answers()
        need(all(isinstance(it, list) for it in right.values()), f"the earlier release gave {right}")
        c.upgrade(finish=False)
        promised(answers() == right, f"during the upgrade: {answers()}")
        c.finish()
        promised(answers() == right, f"after the upgrade: {answers()}")
        for name in SUMMARIES:
            update(c, c.call(f"/v1/tables/{name}")[1], summaries=[{"by": ["n"], "aggregates": ["COUNT(*)"]}])
        promised(answers() == right, f"once they had left the table file: {answers()}")


run(main)
