#!/usr/bin/env python3
"""Longs beyond 2^53 are silently rounded where their array meets one with a product of JSON_VALUE.

Promise: README, never silently wrong. It is the rest of sql_json_product_rounds_longs_in_lag_and_subquery.
Cause: crates/sql/src/whole_numbers.rs checked a long that becomes a double, but not an array of longs.
Right: the exact number, as in the control with RETURNING BIGINT, or a refusal. Smaller longs pass.
"""
from _sql import *

ID = 2**53 + 1
ROWS = "(SELECT n, {ids} AS ids, COALESCE(JSON_VALUE(j, '$.k'{returning}), 0) * n AS product FROM t) o"
QUERIES = [
    "SELECT ARRAY_CONCAT(ARRAY[product], ids)[2] FROM {}",
    "SELECT MV_CONCAT(ids, ARRAY[product])[1] FROM {}",
    "SELECT ARRAY_APPEND(ids, product)[1] FROM {}",
    "SELECT ARRAY_PREPEND(product, ids)[2] FROM {}",
    "SELECT ARRAY_ORDINAL(COALESCE(ids, ARRAY[product]), 1) FROM {}",
    "SELECT ARRAY_ORDINAL(CASE WHEN n > 0 THEN ids ELSE ARRAY[product] END, 1) FROM {}",
    "SELECT ARRAY_ORDINAL(COALESCE(ARRAY[product], ids), 1) * 0 + ids[1] FROM {}",
    "SELECT MAX(a[1]) FROM (SELECT ids AS a FROM {0} UNION ALL SELECT ARRAY[product] FROM {0}) u",
]


def main():
    with Cluster("--servers", "1", "--ingesters", "1", "--threads", "2") as c:
        c.create("t", {"n": "long", "large": "long[]", "small": "long[]", "j": "json"}, replicas=1)
        c.load("t", [{"__time": START, "n": 3, "large": [ID, None], "small": [7, None], "j": {"k": 2}}])
        for query in QUERIES:
            control(c, query.format(ROWS.format(ids="large", returning=" RETURNING BIGINT")), [[ID]])
            right_or_refused(c, query.format(ROWS.format(ids="large", returning="")), [[ID]])
            reply = c.sql(small := query.format(ROWS.format(ids="small", returning="")))[1]
            promised(reply.get("rows") == [[7]], f"{small} got {reply}")


run(main)
