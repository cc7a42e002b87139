#!/usr/bin/env python3
"""After an upgrade from 0.3.0, a declared summary by `t + -INTERVAL '5 hours 30 minutes'` no longer answers the query with its own text.

Rolled-up days get `rows_gone`. Any update of the table then compiles the summary anew, so that no query reads old and later days together.

Promise: docs/guides/roll-up.md, "A summary keeps the meaning that its SQL had in the release that compiled it", and "Updating the table
file leaves these summaries as they are, so that old and new days can be read together".
Cause: `spell_out` and `literal` in sql/src/rewrite/intervals.rs, the unit that `Rewriter::call` adds for `DATE_BIN`, and `read_as` in
`Operands::plan_scalar` (sql/src/conversions.rs) ignore `Dialect::release`. So neither `Engine::translations` nor `keep_earlier_definitions`
finds a dialect that gives the stored expression.
Right: the same answers as before the upgrade, also after an update that adds a column.
"""
from _upgrade import *

KEYS = {
    "control": "t - INTERVAL '5 hours 30 minutes'",
    "minus": "t + -INTERVAL '5 hours 30 minutes'",
    "quarters": "DATE_BIN('3', t)",
    "least": "t > LEAST('2024-01-01', TIMESTAMP '2025-01-01')",
}


def main():
    with OldCluster(V0_3, *QUICK) as c:
        row = lambda age: [{"__time": TODAY - age * DAY, "t": "2024-03-10T01:00:00Z", "n": 1}]
        answers = lambda: {name: (it := c.sql(f"SELECT {key}, COUNT(*) FROM {name} GROUP BY 1")[1]).get("rows", it.get("code")) for name, key in KEYS.items()}
        for name, key in KEYS.items():
            c.create(name, {"t": "timestamp", "n": "long"}, keep={"raw": "30d"}, summaries=[{"by": [key], "aggregates": ["COUNT(*)"]}])
            c.load(name, row(99))
        need(until(lambda: all(c.sql(f"SELECT n FROM {name}")[1].get("code") == "rows_gone" for name in KEYS), 60), "the days were not rolled up")
        before = answers()
        need(all(isinstance(it, list) for it in before.values()), f"the earlier release gave {before}")
        c.upgrade()
        for when in "the upgrade", "an update":
            after = answers()
            need(after["control"] == before["control"], f"the control gave {after['control']}")
            for name, key in KEYS.items():
                promised(after[name] == before[name], f"{key} gave {before[name]}, and after {when} {after[name]}")
                table = c.call(f"/v1/tables/{name}")[1]
                update(c, {**table, "columns": [*table["columns"], {"name": when[-6:].strip(), "type": "long"}]})


run(main)
