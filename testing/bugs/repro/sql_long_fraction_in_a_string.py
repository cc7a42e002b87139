#!/usr/bin/env python3
"""A string whose fraction is too fine for a double compares with a long as if it had none: '1.0000000000000000001' = 1.

Promise: docs/reference/sql.md, "Compared with a number, a string column is read as a number, with all its digits."
Cause: crates/sql/src/conversions.rs, `compare`, uses the released functions, which go through a double, unless the long is large or varies.
Right: such a string lies between two longs, and equals neither.
"""
from harness import *

CASES = [
    ("1.0000000000000000001", "s > 1 AND s <> 1"),
    ("0.99999999999999999999", "s < 1 AND s NOT IN (1, 2)"),
    ("9223372036854775806.5", "s < 9223372036854775807"),
]


def main():
    with Cluster("--servers", "1", "--ingesters", "1") as c:
        c.create("t", {"s": "string"})
        c.load("t", [{"__time": now_ms() - DAY, "s": text} for text in ["1.5", *(text for text, _ in CASES)]])
        holds = lambda text, condition: [text] in c.rows(f"SELECT s FROM t WHERE {condition}")
        need(holds("1.5", CASES[0][1]), "a plain fraction is not read")
        for text, condition in CASES:
            promised(holds(text, condition), f"{condition} does not hold for '{text}'")


run(main)
