#!/usr/bin/env python3
"""Once an upgrade is finished, an earlier summary of `n * '1.5'` gives `rows_gone` for its own text.

Promise: docs/guides/roll-up.md, "A declared summary also answers its own text if that is now refused".
Cause: the text still plans, with a call that fails only when it runs, and has the same type. So crates/sql/src/earlier_text.rs leaves it to a translation, which does not serve it.
Right: the answers from before the upgrade.
"""
from _upgrade import *

FACTORS = {"whole": "'2'", "fraction": "'2.5'"}


def main():
    with OldCluster(V0_3, *QUICK) as c:
        for name, factor in FACTORS.items():
            c.create(name, {"n": "long"}, keep={"raw": "30d"}, summaries=[{"aggregates": [f"SUM(n * {factor})"]}, {"by": [f"{factor} + n"], "aggregates": ["COUNT(*)"]}])
            c.load(name, [{"__time": TODAY - 99 * DAY, "n": 3}])
        for name in FACTORS:
            rolled_up(c, name)
        queries = [(name, query) for name, factor in FACTORS.items() for query in (f"SELECT SUM(n * {factor}) FROM {name}", f"SELECT {factor} + n, COUNT(*) FROM {name} GROUP BY 1")]
        before = [c.rows(query) for _, query in queries]
        c.upgrade()
        for (name, query), rows in zip(queries, before):
            reply = c.sql(query)[1]
            (need if name == "whole" else promised)(reply.get("rows") == rows, f"{query} got {reply.get('rows') or reply['code']}, not {rows}")


run(main)
