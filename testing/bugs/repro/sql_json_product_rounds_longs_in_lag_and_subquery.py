#!/usr/bin/env python3
"""A long beyond 2^53 is silently rounded where it is the default of LAG or LEAD of a product of JSON_VALUE, or meets one that is an outer column.

Promise: README, never silently wrong. It is the rest of sql_json_arithmetic_still_rounds_longs.
Cause: crates/sql/src/whole_numbers.rs does not follow a double that was read without a cast to these places.
Right: the exact number, as in the control with RETURNING BIGINT, or a refusal.
"""
from _sql import *

ID = 2**53 + 1
ROWS = "(SELECT id, COALESCE(JSON_VALUE(j, '$.k'{}), 0) * n AS product FROM t) o"
CASES = [
    (f"SELECT LAG(product, 1, {ID}) OVER (ORDER BY id) FROM {ROWS}", ID),
    (f"SELECT LEAD(product, 1, {ID}) OVER (ORDER BY id) FROM {ROWS}", ID),
    (f"SELECT (SELECT MAX(u.id) + o.product FROM t u WHERE u.id = o.id) FROM {ROWS}", ID + 6),
    (f"SELECT COUNT(*) FROM {ROWS} WHERE EXISTS (SELECT 1 FROM t u WHERE u.id = o.id AND (u.id + o.product) % 2 = 1)", 1),
    (f"SELECT x FROM {ROWS}, LATERAL (SELECT COALESCE(u.id, o.product) AS x FROM t u WHERE u.id = o.id) l", ID),
    (f"SELECT x + id FROM {ROWS}, LATERAL (SELECT o.product AS x FROM t u WHERE u.id = o.id) l", ID + 6),
    (f"SELECT ARRAY[product][1] + id FROM {ROWS}", ID + 6),
    (f"SELECT ARRAY[product, id][2] FROM {ROWS}", ID),
    (f"SELECT ARRAY_APPEND(ARRAY[product], id)[2] FROM {ROWS}", ID),
    (f"SELECT ARRAY_AGG(product)[1] + MAX(id) FROM {ROWS}", ID + 6),
    (f"SELECT x + id FROM {ROWS}, UNNEST(ARRAY[product]) u(x)", ID + 6),
]


def main():
    with Cluster("--servers", "1", "--ingesters", "1", "--threads", "2") as c:
        c.create("t", {"n": "long", "id": "long", "j": "json"})
        c.load("t", [{"__time": START, "n": 3, "id": ID, "j": {"k": 2}}])
        for query, number in CASES:
            control(c, query.format(" RETURNING BIGINT"), [[number]])
            right_or_refused(c, query.format(""), [[number]])
            # Smaller longs pass.
            small = query.format("").replace(str(ID), "5").replace("SELECT id,", "SELECT n AS id,").replace("u.id", "u.n")
            promised(c.sql(small)[0] == 200, f"{small} got {c.sql(small)}")


run(main)
