#!/usr/bin/env python3
"""A summary of 0.2 by `REGEXP_LIKE(s, '\\d')` that has left the table file cannot be read with `~`, which is the documented way.

Promise: docs/guides/roll-up.md, for such a summary "A `REGEXP_LIKE` of 0.2 with a class such as `\\d` must be written with `~`".
Cause: `regexp_operator` in sql/src/rewrite.rs now puts `(?s)` before the pattern, so `~` no longer compiles to the stored expression, and
`without_ambiguous` in sql/src/earlier.rs keeps `REGEXP_LIKE` from reading it. It came with the fix of sql_small_differences_from_postgres.py.
Right: the answer from before the upgrade.
"""
from _upgrade import *

KEYS = {
    "control": ("REGEXP_LIKE(s, 'a+1')",) * 2,
    "t": (r"REGEXP_LIKE(s, '\d')", r"s ~ '\d'"),
    "dotted": (r"REGEXP_LIKE(s, '.\d')", r"s ~ '.\d'"),
}


def main():
    with OldCluster(V0_2, *QUICK) as c:
        answer = lambda name, key: (it := c.sql(f"SELECT {key}, COUNT(*) FROM {name} GROUP BY 1 ORDER BY 1")[1]).get("rows", it.get("code"))
        for name, (key, _) in KEYS.items():
            c.create(name, {"s": "string", "n": "long"}, keep={"raw": "30d"}, summaries=[{"by": [key], "aggregates": ["COUNT(*)"]}])
            c.load(name, [{"__time": TODAY - 99 * DAY, "s": s, "n": 1} for s in ("a1", "b")])
        need(until(lambda: all(c.sql(f"SELECT n FROM {name}")[1].get("code") == "rows_gone" for name in KEYS), 60), "the days were not rolled up")
        right = [[False, 1], [True, 1]]
        need(all(answer(name, key) == right for name, (key, _) in KEYS.items()), "the earlier release is wrong")
        c.upgrade()
        for name, keys in KEYS.items():
            update(c, c.call(f"/v1/tables/{name}")[1], summaries=[{"by": ["n"], "aggregates": ["COUNT(*)"]}])
            given = {key: answer(name, key) for key in keys}
            (need if name == "control" else promised)(right in given.values(), f"the rolled-up day gave {given}")


run(main)
