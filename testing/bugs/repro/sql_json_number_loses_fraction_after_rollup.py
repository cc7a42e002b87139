#!/usr/bin/env python3
"""A number from `JSON_VALUE` is silently cut (19.99 * 3 is 57) if it is a key of a subquery's `ROLLUP`, `CUBE` or `GROUPING SETS`.

Promise: docs/reference/arrays-and-json.md: after a subquery, arithmetic with a long "fails on a fraction". README, never silently wrong.
Cause: `of_place` in sql/src/nested/json_text.rs does not follow the keys of a grouping set, so the value is a plain string.
Right: 59.97, or a refusal as with the control's plain `GROUP BY`.
"""
from harness import *

PRICE = "JSON_VALUE(j, '$.price')"


def main():
    with Cluster("--servers", "1", "--ingesters", "1", "--threads", "2") as c:
        c.create("t", {"n": "long", "j": "json"})
        c.load("t", [{"__time": "2024-03-01", "n": 3, "j": {"price": 19.99, "paid": True}}])
        for keys in PRICE, f"ROLLUP({PRICE})", f"CUBE({PRICE})", f"GROUPING SETS (({PRICE}), ())":
            status, reply = c.sql(f"SELECT MAX(price * sold) FROM (SELECT {PRICE} AS price, SUM(n) AS sold FROM t GROUP BY {keys})")
            need(status in (200, 400), f"{keys} got {status} {reply}")
            is_right = status == 400 or abs(reply["rows"][0][0] - 59.97) < 1e-6
            (need if keys == PRICE else promised)(is_right, f"after GROUP BY {keys}, 19.99 * 3 is {reply.get('rows')}")
            query = f"SELECT COUNT(*) FROM (SELECT JSON_VALUE(j, '$.paid') AS paid FROM t GROUP BY {keys.replace('price', 'paid')}) WHERE paid = 1"
            promised(c.rows(query)[0][0] == 1, f"{query} does not take true for 1")


run(main)
