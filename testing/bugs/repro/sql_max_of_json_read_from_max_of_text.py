#!/usr/bin/env python3
"""`MAX` of the JSON values 9 and 10 is 9 over rolled-up days whose summary has `MAX` of that column's text, once it has left the table file.

No earlier release is involved. The raw days of the same query get the order of the text too.

Promise: docs/reference/arrays-and-json.md, "Numbers go by their value", and docs/guides/roll-up.md: a query over rolled-up time gets the
answer that it had before, or `rows_gone`.
Cause: `Translation::without_text` (crates/sql/src/earlier.rs) takes every undeclared summary's `MIN` or `MAX` of a string for an earlier
release's `MIN` or `MAX` of JSON. But this release compiles `MAX(CAST(j AS VARCHAR))` and `MAX(TO_JSON_STRING(j))` to the same `MAX(j)`.
Right: 10, or `rows_gone`, as while the summary is declared.
"""
from _life import *


def main():
    with Cluster(*QUICK) as c:
        table = c.create("t", {"j": "json"}, summaries=[{"by": [], "aggregates": ["MAX(CAST(j AS VARCHAR))"]}])
        c.load("t", [{"__time": TODAY - 99 * DAY, "j": value} for value in [9, 10]])
        query = "SELECT MAX(j) FROM t"
        need(c.rows(query) == [[10]], "the raw rows give another answer")
        update(c, table, keep={"raw": "30d"})
        rolled_up(c)
        is_right = lambda reply: reply.get("rows") == [[10]] or reply.get("code") == "rows_gone"
        need(is_right(c.sql(query)[1]), "the answer is wrong while the summary is declared")
        update(c, table, summaries=[])
        reply = c.sql(query)[1]
        promised(is_right(reply), f"MAX of the JSON values 9 and 10 is {reply.get('rows', reply)}")


run(main)
