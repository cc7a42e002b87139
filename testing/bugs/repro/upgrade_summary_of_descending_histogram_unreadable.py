#!/usr/bin/env python3
"""After an upgrade, a summary of a `DS_HISTOGRAM` whose split points descend is refused for its own text.

Promise: docs/guides/roll-up.md, "A declared summary also answers its own text if that is now refused".
Cause: crates/sql/src/earlier_text.rs keeps the meaning of what a summary computes for each row. This refusal is of the aggregate around that.
Right: the answer from before the upgrade.
"""
from _upgrade import *

TOTAL = "DS_HISTOGRAM(DS_QUANTILES_SKETCH(n), 8, 5)"


def main():
    with OldCluster(V0_3, *QUICK) as c:
        table = c.create("t", {"n": "long"}, keep={"raw": "30d"}, summaries=[{"aggregates": [TOTAL]}])
        c.load("t", [{"__time": TODAY - 99 * DAY, "n": n} for n in (3, 7, 10)])
        rolled_up(c)
        before = c.rows(f"SELECT {TOTAL} FROM t")
        c.upgrade()
        table["columns"].append({"name": "more", "type": "long"})
        code, reply = c.call("/v1/tables/t", table, method="PUT")
        promised(code == 200, f"an update got {code} {reply}")
        reply = c.sql(f"SELECT {TOTAL} FROM t")[1]
        promised(reply.get("rows") == before, f"the summary's text got {reply}, not {before}")


run(main)
