#!/usr/bin/env python3
"""A string column with an `as` loses `NA`, the empty string and its spaces in a CSV load, if another column reads the same field.

Promise: C8 and E6 of PROMISES.md. docs/guides/loading.md: "in a string column `""` is the empty string", and markers such as `NA` "are kept".
Cause: `Csv::taken_as_strings` in import/src/input/csv.rs asks `field_of`, which gives nothing for a column with an `as`, though that reads its field.
Right: the column has what it has alone, or the load is refused.
"""
from _input import *

TEXT = 'ts,country\n2024-01-01,NA\n2024-01-02,""\n2024-01-03," 49 "\n'
WANTED = [["NA"], [""], [" 49 "]]


def main():
    with Cluster("--servers", "1", "--ingesters", "1", *SMALL) as c:

        def stored(table, **others):
            country = {"type": "string", "as": "UPPER(country)"}
            c.create(table, {"__time": {"type": "timestamp", "from": "ts"}, "country": country, **others}, replicas=1)
            done = c.cli("load", table, c.file("rows.csv", TEXT), "--holds", "events", check=False)
            return None if done.returncode else c.rows(f"SELECT country FROM {table} ORDER BY __time")

        need(stored("alone") == WANTED, "the column alone does not keep its cells")
        for number, (kind, path) in enumerate([("string[]", "country"), ("string", "country.code"), ("long", "country")]):
            found = stored(f"t{number}", other={"type": kind, "from": path})
            promised(found in (WANTED, None), f"beside a {kind} from {path}, {WANTED} is stored as {found}")
        # A column whose `as` does not read its field leaves the markers to the others.
        code = {"type": "long", "from": "country"}
        c.create("u", {"__time": {"type": "timestamp", "from": "ts"}, "code": code, "country": {"type": "string", "as": "CAST(code AS VARCHAR)"}}, replicas=1)
        c.cli("load", "u", c.file("rows.csv", TEXT), "--holds", "events", check=False)
        promised((found := c.rows("SELECT country FROM u ORDER BY __time")) == [[None], [None], ["49"]], f"computed from a long, it has {found}")


run(main)
