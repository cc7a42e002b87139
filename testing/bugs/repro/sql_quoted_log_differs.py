#!/usr/bin/env python3
"""`"log"(10, x)`, with the name in quotes, is not `LOG(10, x)` in its last digit. A summary of the first then answers the second differently.

Promise: docs/guides/roll-up.md, "Queries that the summaries can answer give the same answers as before".
Cause: crates/sql/src/rewrite.rs leaves a quoted name alone, so it compiles as `LOG` did in 0.3.0. crates/sql/src/earlier.rs takes such a summary,
once no table file declares it, for that release's `LOG`.
Right: one answer for both.
"""
from _sql import *


def main():
    with Cluster("--servers", "1", "--ingesters", "1", "--threads", "2") as c:
        c.create("t", {"n": "long"})
        c.load("t", [{"__time": START, "n": 1000}])
        for arguments in ("10, n", "n"):
            need(c.rows(f"SELECT LOG({arguments}) FROM t") == [[3]], "the control is wrong")
            rows = c.rows(f'SELECT "log"({arguments}) FROM t')
            promised(rows == [[3]], f'"log"({arguments}) of 1000 is {rows}')


run(main)
