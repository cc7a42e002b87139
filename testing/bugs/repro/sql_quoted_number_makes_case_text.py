#!/usr/bin/env python3
"""One quoted number or string parameter makes a CASE or a UNION of numbers text: MAX(CASE WHEN paid THEN n ELSE '0' END) of 9 and 100 is 9.

Promise: README, never silently wrong. docs/reference/sql.md, Types, reads a literal such as '0' as a number in COALESCE and its like, and
lists no conversion of a CASE's or a UNION's numbers to text. PostgreSQL gives the answers of the controls.
Cause: crates/sql/src/conversions.rs, `plan_scalar`, tests `spells_number` only for COALESCE, NULLIF, GREATEST and LEAST. comparisons.rs converts
only what a CASE compares. So the results of a CASE, and the columns of a UNION, get DataFusion's common type, which is the string.
Right: the answers of the controls, or refusals.
"""
from harness import *

CASES = [  # The query with a place for the zero, and its answer.
    ("SELECT MAX(CASE WHEN paid THEN n ELSE {} END) FROM t", 100),
    ("SELECT CASE WHEN paid THEN n ELSE {} END AS x FROM t ORDER BY x DESC LIMIT 1", 100),
    ("SELECT COUNT(*) FROM t WHERE CASE WHEN paid THEN n ELSE {} END > '50'", 1),
    ("SELECT COUNT(*) FROM t WHERE CASE WHEN paid THEN price ELSE {} END * 100 > 50", 2),
    ("SELECT MAX(n) FROM (SELECT n FROM t UNION ALL SELECT {}) u", 100),
    ("SELECT MAX(COALESCE(n, {})) FROM t", 100),
]


def main():
    with Cluster("--servers", "1", "--ingesters", "1", "--threads", "2") as c:
        c.create("t", {"n": "long", "price": "double", "paid": "boolean"})
        c.load("t", [{"__time": "2024-03-01", "n": n, "price": 0.75, "paid": n > 7} for n in (7, 8, 100)] + [{"__time": "2024-03-01", "n": 9, "paid": True}])
        for form, right in CASES:
            need(c.rows(form.format(0)) == [[right]], f"the control {form.format(0)} is wrong")
            for query, parameters in [(form.format("'0'"), []), (form.format("?"), ["0"])]:
                status, reply = c.sql(query, parameters=parameters)
                need(status in (200, 400), f"{query} got {status} {reply}")
                promised(status == 400 or reply["rows"] == [[right]], f"{query} gave {reply.get('rows')}, not {right}")


run(main)
