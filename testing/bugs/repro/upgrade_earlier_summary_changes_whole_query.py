#!/usr/bin/env python3
"""A query that needs a summary of an earlier release is read as that release read it in all its parts, also in those that no summary computes.

For the same reason a window cannot span days of two releases' definitions of one text, and gets `rows_gone`.
Promise: docs/reference/sql.md, "`SUBSTRING` (null if nothing is left)" and "A value that is not a number, such as `'nan'`".
Cause: crates/sql/src/engine.rs, `run`, has one dialect for a whole query.
Right: only the summary's own expressions keep their earlier meaning, or the query is refused.
"""
from _upgrade import *

KEY = r"REGEXP_REPLACE(path, '\d+', 'N')"
QUERY = f"SELECT SUBSTRING(k, 9), s > 5.0 FROM (SELECT {KEY} AS k, s, COUNT(*) FROM t GROUP BY 1, 2)"


def main():
    with OldCluster(V0_2, *QUICK) as c:
        summary = {"by": [KEY, "s"], "aggregates": ["COUNT(*)"]}
        c.create("t", {"path": "string", "s": "string"}, summaries=[summary], keep={"raw": "2d"}, chunk="1d", source={"partitions": 1})
        c.load("t", [{"__time": TODAY - 10 * DAY, "path": "/a/1", "s": "nan"}])
        rolled_up(c, "t")
        c.upgrade()
        code, reply = c.sql(QUERY)
        promised(reply["rows"] == [[None, None]] if code == 200 else reply["code"] == "rows_gone", f"{QUERY} gave {reply.get('rows', reply)}")


run(main)
