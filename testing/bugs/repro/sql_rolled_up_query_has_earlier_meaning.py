#!/usr/bin/env python3
"""On a cluster that no earlier release has written, a query of rolled-up days is answered with an earlier release's wrong meaning.

Promise: docs/reference/sql.md, "A cast to `DECIMAL(10, 2)` rounds to two places" and "A value that is not a number, such as `'nan'`".
Cause: crates/sql/src/engine/mod.rs tried every query that got `rows_gone` again as each earlier release compiled it.
Right: the answer that raw rows give, or `rows_gone`.
"""
from _life import *

ROWS = [{"__time": TODAY - 10 * DAY + n, "s": s, "name": name, "d": 0.44} for n, (s, name) in enumerate([("nan", "ab"), ("7", "ac")])]
QUERIES = [
    "SELECT SUM(CAST(d AS DECIMAL(10, 1))) FROM t",
    "SELECT s > 5.0, COUNT(*) FROM t GROUP BY 1 ORDER BY 1",
    "SELECT CAST(MAX(CAST(d AS DECIMAL(10, 2))) AS DECIMAL(10, 1)) FROM t",
]


def main():
    with Cluster(*QUICK) as c:
        columns = {"s": "string", "name": "string", "d": "double"}
        summary = {"by": ["TRY_CAST(s AS DOUBLE) > 5.0"], "aggregates": ["COUNT(*)", "SUM(d)", "MAX(d)"]}
        c.create("raw", columns)
        c.create("t", columns, summaries=[summary], keep={"raw": "2d"}, chunk="1d", source={"partitions": 1})
        for table in ("raw", "t"):
            c.load(table, ROWS)
        rolled_up(c, "t")
        need(c.rows("SELECT SUM(d) FROM t") == [[0.88]], "the summary does not answer")
        for query in QUERIES:
            right, (code, reply) = c.rows(query.replace("FROM t", "FROM raw")), c.sql(query)
            promised(reply["rows"] == right if code == 200 else reply["code"] == "rows_gone", f"{query} gave {reply.get('rows', reply)}, not {right}")


run(main)
