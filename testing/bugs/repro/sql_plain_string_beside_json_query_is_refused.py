#!/usr/bin/env python3
"""A plain string with a fraction fails beside a long, if the query only unnests some JSON. It used to be cut, as documented.

Promise: docs/reference/sql.md, "`'3.5' + 1` is 4". Only a string that may come from `JSON_VALUE` is excepted, and the query has none.
Cause: `may_read_json` in crates/sql/src/origins.rs follows no column, and now takes any of `PATH_FUNCTIONS` in its input for the source.
Right: 9, as without the `UNNEST`.
"""
from _sql import *


def main():
    with Cluster("--servers", "1", "--ingesters", "1", "--threads", "2") as c:
        c.create("t", {"n": "long", "s": "string", "j": "json"})
        c.load("t", [{"__time": START, "n": 3, "s": "3.5", "j": {"items": [1]}}])
        control(c, "SELECT SUM(s * n) FROM t", [[9]])
        right(c, "SELECT SUM(s * n) FROM t, UNNEST(JSON_QUERY_ARRAY(j, '$.items')) u(item)", [[9]])


run(main)
