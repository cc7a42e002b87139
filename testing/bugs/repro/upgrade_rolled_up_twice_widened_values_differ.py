#!/usr/bin/env python3
"""A column that 0.3.0 widened from long to double to string keeps both `5` and `5.0` for one number, if rolled-up days use it.

Promise: docs/guides/changing-tables.md: stored rows "are read as if they were CAST to the new type".
Cause: such a day has one cell for the long 5 and the string '5', and no rows to build it again from (crates/catalog/src/columns.rs).
Right: raw days give one group. Rolled-up ones give `rows_gone`, and the query that it quotes gives all that they had.
"""
from _upgrade import *


def main():
    with OldCluster(V0_3, *QUICK) as c:
        table = c.create("t", {"v": "long"}, chunk="1d", source={"partitions": 1})
        for at, wider in enumerate(["double", "string"]):
            c.load("t", [{"__time": TODAY - days * DAY + at, "v": 5} for days in (0, 10)])
            table["columns"][1]["type"] = wider
            update(c, table)
        update(c, table, summaries=[{"by": ["v"], "aggregates": ["COUNT(*)"]}], keep={"raw": "2d"})
        need(until(lambda: c.sql("SELECT v FROM t")[1].get("code") == "rows_gone", 60) and settled(c), "the day was not rolled up")
        c.upgrade()
        code, reply = c.sql("SELECT v, COUNT(*) FROM t GROUP BY 1")
        if not promised(reply.get("code") == "rows_gone", f"rows with the number 5 gave {code} {reply.get('rows', reply)}"):
            return
        raw = c.rows(f"SELECT v, COUNT(*) FROM t WHERE __time >= '{iso(TODAY)}' GROUP BY 1")
        promised(raw == [["5.0", 2]], f"the raw rows gave {raw}")
        [quoted] = [it.split("is read by: ")[1] for it in reply["missing"][0]["reason"].split("; ") if "KEPT_" in it]
        for when in "the upgrade", "an update":
            promised(sorted(c.sql(quoted)[1].get("rows", [])) == [["5", 2], ["5.0", 2]], f"after {when}, {quoted} gave {c.sql(quoted)}")
            update(c, c.call("/v1/tables/t")[1], replicas=1)


run(main)
