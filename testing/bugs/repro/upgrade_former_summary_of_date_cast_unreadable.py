#!/usr/bin/env python3
"""A summary of 0.3.0 by `CAST(s AS DATE)` or `CAST(day AS VARCHAR)` no longer answers its own text once it has left the table file.

Promise: docs/guides/roll-up.md, "A summary keeps the meaning that its SQL had in the release that compiled it". Its list of what a query
must then write in another way has no such cast.
Cause: `texts_of` in crates/sql/src/earlier.rs writes the stored expressions without the cast to or of a date, so nothing pairs them with
`written_day` and `time_format`, to which these texts compile now.
Right: the answers from before the upgrade, or those of raw rows.
"""
from _upgrade import *

KEYS = ["CAST(s AS DATE)", "TRY_CAST(s AS DATE)", "SUBSTRING(CAST(day AS VARCHAR), 1, 7)", "day = s"]
CONTROL = "CAST(CAST(s AS TIMESTAMP) AS DATE)"


def main():
    with OldCluster(V0_3, *QUICK) as c:
        tables = {f"t{number}": key for number, key in enumerate([CONTROL, *KEYS])}
        for name, key in tables.items():
            c.create(name, {"n": "long", "s": "string", "day": "date"}, keep={"raw": "30d"}, summaries=[{"by": [key], "aggregates": ["SUM(n)"]}])
            c.load(name, [{"__time": TODAY - 99 * DAY, "n": 3, "s": "2024-01-31", "day": "2024-01-31"}])
        need(until(lambda: all(c.sql(f"SELECT n FROM {name}")[1].get("code") == "rows_gone" for name in tables), 60), "the days were not rolled up")
        ask = lambda name: c.sql(f"SELECT {tables[name]}, SUM(n) FROM {name} GROUP BY 1")[1]
        for name in tables:
            update(c, c.call(f"/v1/tables/{name}")[1], summaries=[{"by": ["n"], "aggregates": ["COUNT(*)"]}])
        right = {name: need(ask(name).get("rows"), f"the earlier release does not answer {tables[name]}") for name in tables}
        c.upgrade()
        need(until(lambda: ask("t0").get("rows") == right["t0"]), "a control failed")
        for name, key in tables.items():
            reply = ask(name)
            promised(reply.get("rows") == right[name], f"{key} gave {reply.get('rows', reply.get('code'))}, not {right[name]}")


run(main)
