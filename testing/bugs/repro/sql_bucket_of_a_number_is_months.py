#!/usr/bin/env python3
"""`TIME_BUCKET(300, __time)` and `DATE_BIN($1, __time)` with the number 300 make buckets of 300 months, while `'300'` is five minutes.

Promise: docs/reference/sql.md, "A number without a unit is seconds"; README, never silently wrong.
Cause: `Rewriter::call` in sql/src/rewrite.rs adds the unit only to a string literal. A number, or a string under a cast, is turned into
text later, which `Length::in_words` reads as months. It is what the fix of sql_minus_negates_first_part_of_interval.py left.
Right: buckets of 300 seconds, or a refusal.
"""
from harness import *


def main():
    with Cluster("--servers", "1", "--ingesters", "1", "--threads", "2") as c:
        c.create("t", {})
        c.load("t", [{"__time": f"2024-03-10T01:{minute:02}:00Z"} for minute in (1, 6, 11)])
        for function in "TIME_BUCKET", "DATE_BIN":
            query = lambda length: f"SELECT {function}({length}, __time), COUNT(*) FROM t GROUP BY 1 ORDER BY 1"
            right = c.rows(query("'300'"))
            need(len(right) == 3 and right == c.rows(query("INTERVAL '5' MINUTE")), f"the control gave {right}")
            for length, *parameters in [("300",), ("5 * 60",), ("$1", 300), ("$1::text", "300")]:
                code, reply = c.sql(query(length), parameters=parameters)
                promised(code == 400 or reply["rows"] == right, f"{function}({length}, __time) {parameters or ''} gave {reply.get('rows')}")


run(main)
