#!/usr/bin/env python3
"""`'Q' || n + 1` and `n + 1 || '%'` are silently null, and `year || month + 1` is another number: `||` binds like `*`.

Promise: README, never silently wrong. No page says how `||` binds. PostgreSQL and DuckDB do the arithmetic first, and PostgreSQL's clients
send such queries. (Calcite binds it as Baton does.)
Cause: crates/sql/src/parse.rs, the dialect `Baton`, keeps the parser's precedence, in which `||` is on the level of `*`. The joined string is
then an operand of arithmetic, and crates/sql/src/conversions.rs, `Converter::convert`, reads a string that is no number as null.
Right: the answers of the controls, or a refusal that asks for brackets, as a boolean's `||` within a comparison gets.
"""
from harness import *

CASES = [  # The expression, the same with brackets, and its value.
    ("'Q' || n + 1", "'Q' || (n + 1)", "Q5"),
    ("100 - n || '%'", "(100 - n) || '%'", "96%"),
    ("n * 10 || '-' || n * 10 + 9", "(n * 10) || '-' || (n * 10 + 9)", "40-49"),
    ("'2024' || n * 3", "'2024' || (n * 3)", "202412"),
]


def main():
    with Cluster("--servers", "1", "--ingesters", "1", "--threads", "2") as c:
        c.create("t", {"n": "long"})
        c.load("t", [{"__time": "2024-03-01", "n": 4}])
        for expression, control, right in CASES:
            need(c.rows(f"SELECT {control} FROM t") == [[right]], f"the control {control} is wrong")
            status, reply = c.sql(f"SELECT {expression} FROM t")
            need(status in (200, 400), f"{expression} got {status} {reply}")
            promised(status == 400 or reply["rows"] == [[right]], f"{expression} gave {reply.get('rows')}, not {right!r}")


run(main)
