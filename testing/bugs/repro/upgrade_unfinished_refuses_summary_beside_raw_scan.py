#!/usr/bin/env python3
"""Until an upgrade is finished, a query gets `rows_gone` if it reads an earlier summary and also computes `LOG` or `MAX` of JSON over raw rows.

The earlier release answered it, each of its two parts is answered alone, and so is the whole after `baton upgrade finish`.

Promise: docs/guides/roll-up.md, "Queries that the summaries can answer give the same answers as before".
Cause (inferred): to find the summary, `Engine::run` (crates/sql/src/engine.rs) plans all scans for the newest format. The other scan then has
a function that the nodes may lack, which no translation replaces. The fix of upgrade_unfinished_refuses_top_extreme_of_json.py covers later stages only.
Right: an answer.
"""
from _upgrade import *


def main():
    with OldCluster(V0_3, *QUICK) as c:
        c.create("t", {"j": "json", "n": "long"}, keep={"raw": "30d"}, summaries=[{"by": [], "aggregates": ["MAX(j)"]}])
        c.create("raw", {"n": "long"})
        c.load("t", [{"__time": TODAY - 99 * DAY, "j": 2}, {"__time": TODAY, "n": 8}])
        c.load("raw", [{"__time": TODAY, "n": 8}])
        need(until(lambda: c.sql("SELECT j FROM t")[1].get("code") == "rows_gone", 60), "the day was not rolled up")
        both = lambda value: f"SELECT (SELECT MAX(j) FROM t), MAX({value}) FROM raw"
        query = both("LOG(2, n)")
        need(c.rows(query) == [[2, 3]], "the earlier release gives another answer")
        c.upgrade(finish=False)
        need(c.rows(both("n")) == [[2, 8]] and c.rows("SELECT MAX(LOG(2, n)) FROM raw") == [[3]], "the parts are wrong")
        code, during = c.sql(query)
        # The raw rows may be those of the same table.
        same = f"SELECT (SELECT MAX(j) FROM t), MAX(LOG(2, n)) FROM t WHERE __time >= MILLIS_TO_TIMESTAMP({TODAY})"
        promised(c.sql(same)[1].get("rows") == [[2, 3]], "the raw rows of the same table cannot be read beside its summary")
        c.finish()
        need(until(lambda: c.sql(query)[1].get("rows") == [[2, 3]]), "it is not answered after the upgrade either")
        promised(during.get("rows") == [[2, 3]], f"before the upgrade was finished, the query got {code} {during.get('code')}")


run(main)
