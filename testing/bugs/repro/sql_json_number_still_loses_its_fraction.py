#!/usr/bin/env python3
"""A number from JSON_VALUE is still silently cut (19.99 * 3 is 57) if its fallback is a number column, or if a correlated subquery or LATERAL reads it.

Promise: docs/reference/arrays-and-json.md: after a subquery, CASE or COALESCE, arithmetic with a long "fails on a fraction". Only a choice between it and a
*string* column is a plain string. README, never silently wrong.
Cause: crates/sql/src/nested/json_text.rs, `of_expr`, gives `Origin::Other` for a number that is cast to a string, and for `Expr::OuterReferenceColumn`.
Right: the answers of the controls, or refusals.
"""
from harness import *

PRICE = "JSON_VALUE(j, '$.price')"
NAMED = f"(SELECT quantity, {PRICE} AS price, JSON_VALUE(j, '$.paid') AS paid FROM t) o"
CASES = [  # The query, and the right answer.
    (f"SELECT SUM(COALESCE({PRICE}, list_price) * quantity) FROM t", 59.97),
    (f"SELECT SUM(CASE WHEN quantity > 0 THEN {PRICE} ELSE list_price END * quantity) FROM t", 59.97),
    (f"SELECT SUM(total) FROM {NAMED}, LATERAL (SELECT price * quantity AS total) l", 59.97),
    (f"SELECT COUNT(*) FROM {NAMED} WHERE EXISTS (SELECT 1 FROM t WHERE o.price * t.quantity > 58)", 1),
    (f"SELECT COUNT(*) FROM {NAMED} WHERE EXISTS (SELECT 1 FROM t WHERE o.paid = t.quantity - 2)", 1),
]


def main():
    with Cluster("--servers", "1", "--ingesters", "1", "--threads", "2") as c:
        c.create("t", {"quantity": "long", "list_price": "double", "j": "json"})
        c.load("t", [{"__time": "2024-03-01", "quantity": 3, "list_price": 25.5, "j": {"price": 19.99, "paid": True}}])
        is_right = lambda rows, right: rows[0][0] is not None and abs(rows[0][0] - right) < 1e-6
        need(is_right(c.rows(f"SELECT SUM({PRICE} * quantity) FROM t"), 59.97), "the control is wrong")
        for query, right in CASES:
            status, reply = c.sql(query)
            need(status in (200, 400), f"{query} got {status} {reply}")
            promised(status == 400 or is_right(reply["rows"], right), f"{query} gave {reply.get('rows')}, not {right}")


run(main)
