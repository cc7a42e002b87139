#!/usr/bin/env python3
"""After an upgrade, a declared summary by `CASE WHEN n > 5 THEN n ELSE '0' END` no longer answers its own text: rolled-up days get `rows_gone`.

A table with such a computed string column, or with a summary that is now refused, also takes no update until that text is changed.

Promise: docs/guides/roll-up.md, "A summary keeps the meaning that its SQL had in the release that compiled it".
Cause: the CASE is now a long and the stored one is a string, and `Translation::add_value` in sql/src/earlier.rs pairs only values of one type.
It came with the fix of sql_quoted_number_makes_case_text.py. The query must be rewritten with `'0'::varchar`, which no document says.
Right: the same groups as before the upgrade, as numbers or as text.
"""
from _upgrade import *

KEYS = {"control": "CASE WHEN n > 5 THEN n ELSE 0 END", "t": "CASE WHEN n > 5 THEN n ELSE '0' END"}


def main():
    with OldCluster(V0_3, *QUICK) as c:
        def answer(name, key):
            reply = c.sql(f"SELECT {key}, COUNT(*) FROM {name} GROUP BY 1 ORDER BY 1")[1]
            return [[int(it) for it in row] for row in reply["rows"]] if "rows" in reply else reply["code"]

        for name, key in KEYS.items():
            c.create(name, {"n": "long"}, keep={"raw": "30d"}, summaries=[{"by": [key], "aggregates": ["COUNT(*)"]}])
            c.load(name, [{"__time": TODAY - 99 * DAY, "n": n} for n in (3, 7)])
        need(until(lambda: all(c.sql(f"SELECT n FROM {name}")[1].get("code") == "rows_gone" for name in KEYS), 60), "the days were not rolled up")
        right = [[0, 1], [7, 1]]
        need(all(answer(*it) == right for it in KEYS.items()), "the earlier release is wrong")
        c.upgrade()
        for name, key in KEYS.items():
            (need if name == "control" else promised)(answer(name, key) == right, f"{key} gave {answer(name, key)}")


run(main)
