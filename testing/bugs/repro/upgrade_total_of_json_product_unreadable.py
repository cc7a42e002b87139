#!/usr/bin/env python3
"""After an upgrade, a declared summary with `SUM(COALESCE(JSON_VALUE(j, '$.k'), 0) * n)` no longer answers its own text: rolled-up days get `rows_gone`.

Promise: docs/guides/roll-up.md, "A summary keeps the meaning that its SQL had in the release that compiled it".
Cause: the product is now a double and the stored one is a long, and sql/src/earlier.rs pairs only aggregates of one type.
It came with the fix of sql_json_number_still_loses_its_fraction.py.
Right: the same total as before the upgrade.
"""
from _upgrade import *

VALUE = "COALESCE(JSON_VALUE(j, '$.k'), 0)"
TOTALS = {"control": (f"SUM({VALUE} + n)", 14), "t": (f"SUM({VALUE} * n)", 20)}


def main():
    with OldCluster(V0_3, *QUICK) as c:
        def answer(name, total):
            reply = c.sql(f"SELECT {total} FROM {name}")[1]
            return reply["rows"][0][0] if "rows" in reply else reply["code"]

        for name, (total, _) in TOTALS.items():
            c.create(name, {"n": "long", "j": "json"}, keep={"raw": "30d"}, summaries=[{"by": [], "aggregates": [total]}])
            c.load(name, [{"__time": TODAY - 99 * DAY, "n": n, "j": {"k": 2}} for n in (3, 7)])
        need(until(lambda: all(c.sql(f"SELECT n FROM {name}")[1].get("code") == "rows_gone" for name in TOTALS), 60), "the days were not rolled up")
        need(all(answer(name, total) == right for name, (total, right) in TOTALS.items()), "the earlier release is wrong")
        c.upgrade()
        need(answer("t", f"SUM(TEXT_TO_LONG(CAST({VALUE} AS VARCHAR)) * n)") == 20, "the README's way does not read the summary")
        for name, (total, right) in TOTALS.items():
            (need if name == "control" else promised)(answer(name, total) == right, f"{total} gave {answer(name, total)}")


run(main)
