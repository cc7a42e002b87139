#!/usr/bin/env python3
"""A number from `JSON_VALUE(... RETURNING VARCHAR ARRAY)` or from the text of `JSON_QUERY` loses its fraction beside a long: 19.99 * 3 is 57.

Promise: docs/reference/sql.md, "A string that may come from `JSON_VALUE` is never cut: beside a long, its fraction is an error".
Cause: `may_read_json` in crates/sql/src/origins.rs looks only for the call `json_value`. With an array after `RETURNING`, there is no such call.
Right: the number with its fraction, or a refusal.
"""
from _sql import *

PRICES = "JSON_VALUE(j, '$.prices' RETURNING VARCHAR ARRAY)"


def main():
    with Cluster("--servers", "1", "--ingesters", "1", "--threads", "2") as c:
        c.create("t", {"n": "long", "j": "json"})
        c.load("t", [{"__time": START, "n": 3, "j": {"price": 19.99, "prices": [19.99]}}])
        control(c, f"SELECT {PRICES}[1] * 1.0 * n, JSON_VALUE(j, '$.prices[0]') * n FROM t", [[19.99 * 3] * 2])
        right_or_refused(c, f"SELECT {PRICES}[1] * n FROM t", [[19.99 * 3]])
        right_or_refused(c, f"SELECT SUM(price * n) FROM t, UNNEST({PRICES}) u(price)", [[19.99 * 3]])
        right_or_refused(c, "SELECT CAST(JSON_QUERY(j, '$.price') AS VARCHAR) * n FROM t", [[19.99 * 3]])


run(main)
