#!/usr/bin/env python3
"""Until an upgrade is finished, a top-N by `MAX` of JSON gets `rows_gone` over days whose declared summary has that `MAX`.

The earlier release answered it, and so does this one after `baton upgrade finish`. Without `ORDER BY` it is answered all along.

Promise: docs/guides/roll-up.md, "Queries that the summaries can answer give the same answers as before".
Cause (inferred): `Engine::run` (crates/sql/src/engine.rs) finds the summary only in a plan for the newest format. That plan also has the
order's `json_sort_key` in its scan, which no translation replaces, and which the nodes may lack.
Right: an answer.
"""
from _upgrade import *


def main():
    with OldCluster(V0_3, *QUICK) as c:
        c.create("t", {"g": "string", "j": "json"}, keep={"raw": "30d"}, summaries=[{"by": ["g"], "aggregates": ["MAX(j)"]}])
        c.load("t", [{"__time": TODAY - 99 * DAY, "g": g, "j": j} for g, j in [("a", 1), ("b", 2)]])
        rolled_up(c)
        groups = "SELECT g, MAX(j) FROM t GROUP BY g"
        top = groups + " ORDER BY 2 DESC LIMIT 1"
        need(c.rows(top) == [["b", 2]], "the earlier release gives another answer")
        c.upgrade(finish=False)
        need(sorted(c.rows(groups)) == [["a", 1], ["b", 2]], "the groups are wrong")
        code, during = c.sql(top)
        c.finish()
        need(until(lambda: c.sql(top)[1].get("rows") == [["b", 2]]), "it is not answered after the upgrade either")
        promised(during.get("rows") == [["b", 2]], f"before the upgrade was finished, the query got {code} {during}")


run(main)
