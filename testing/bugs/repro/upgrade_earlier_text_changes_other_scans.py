#!/usr/bin/env python3
"""Beside an earlier release's summary, the same text over another table, or over days with raw rows, gets the old meaning: 19.99 * 3 is 57 there.

Promise: docs/guides/roll-up.md: the old meaning holds "in a scan that only such a summary can answer", and "The rest of the query means what it means now".
Cause: `Markers` in crates/sql/src/earlier_text.rs replaces a part of the summary's text wherever the query has it, whichever table or time it reads.
Right: what that part of the query gives when it is asked alone, or a refusal.
"""
from _upgrade import *

COLUMNS, S = {"n": "long", "j": "json"}, "TRIM(JSON_VALUE(j, '$.s'))"
PRODUCT, QUOTED, STRING = "SUM(COALESCE(JSON_VALUE(j, '$.price'), 0) * n)", "MAX(CASE WHEN n > 5 THEN n ELSE '0' END)", f"SUM({S} * n)"
OLD_DAYS, RECENT = (f"t WHERE __time {op} TIMESTAMP '{iso(TODAY - 10 * DAY)}'" for op in ("<", ">="))


def main():
    with OldCluster(V0_3, *QUICK) as c:
        rows = lambda at: [{"__time": at, "n": n, "j": {"price": 19.99, "s": 1.5}} for n in (3, 9, 100)]
        for table, more in ("t", []), ("keyed", [{"by": [S, "n"], "aggregates": ["COUNT(*)"]}]):
            c.create(table, COLUMNS, keep={"raw": "30d"}, summaries=[{"aggregates": [PRODUCT, QUOTED, STRING]}, *more])
            c.load(table, rows(TODAY - 99 * DAY))
        for table in "t", "keyed":
            rolled_up(c, table)
        c.upgrade()
        c.create("other", COLUMNS)
        for table in "t", "other":
            c.load(table, rows(TODAY - DAY))
        for total, right in (PRODUCT, 19.99 * 112), (QUOTED, 100), (STRING, 168):
            is_right = lambda status, reply: status == 400 or abs(float(reply["rows"][0][0]) - right) < 1e-6
            need(c.sql(f"SELECT {total} FROM {OLD_DAYS}")[0] == 200, f"the summary does not give {total}")
            for source in "other", RECENT:
                need(is_right(*c.sql(f"SELECT {total} FROM {source}")), f"{total} of {source} is wrong by itself")
                query = f"SELECT (SELECT {total} FROM {source}), (SELECT {total} FROM {OLD_DAYS})"
                status, reply = c.sql(query)
                promised("rows" not in reply or is_right(status, reply), f"{query} gave {reply.get('rows')}, where the first is {right}")
        # These products are computed from the keys of the second summary, or from a subquery's columns.
        for query, right in (f"SELECT MAX({S} * n) FROM keyed", 150), (f"SELECT {STRING} FROM keyed", 168), (f"SELECT {S} * n FROM (SELECT JSON_OBJECT(KEY 's' VALUE 2.5) AS j, COUNT(*) AS n FROM {OLD_DAYS})", 7.5):
            status, reply = c.sql(query)
            promised("rows" not in reply or reply["rows"] == [[right]], f"{query} gave {reply.get('rows')}, not {right}")


run(main)
