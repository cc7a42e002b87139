#!/usr/bin/env python3
"""A number from JSON_VALUE silently loses its fraction once it has passed through WITH, a subquery or COALESCE: 19.99 * 3 is 57.

Promise: docs/reference/arrays-and-json.md: JSON_VALUE "is read as a number in arithmetic ... and where it is compared with a number, and
then `true` is 1", and 12.5 with 1 added is 13.5, where Druid gives 13. README, never silently wrong.
Cause: only a call that is written directly under the operator is known to be JSON: crates/sql/src/nested/syntax.rs, `read_as_number`, and
`is_json_value` in nested/lower.rs and conversions.rs. Any other is a plain string, which `Converter::read_as` cuts to a long beside a long,
and in which `true` is no number. MOD and DIV are macros, which are expanded after `read_as_number` has run, so `MOD(x, 2)` is not `x % 2`.
Right: naming an expression does not change its value, so the answers of the controls; or refusals, as SUM(price) gets.
"""
from harness import *

PRICE, PAID = "JSON_VALUE(j, '$.price')", "JSON_VALUE(j, '$.paid')"
NAMED = f"WITH o AS (SELECT quantity, {PRICE} AS price, {PAID} AS paid FROM t) "
CASES = [  # The query, its control, and the right answer.
    (NAMED + "SELECT SUM(price * quantity) FROM o", f"SELECT SUM({PRICE} * quantity) FROM t", 134.97),
    (f"SELECT SUM(COALESCE({PRICE}, 0) * quantity) FROM t", f"SELECT SUM({PRICE} * quantity) FROM t", 134.97),
    (f"SELECT SUM(CASE WHEN quantity > 0 THEN {PRICE} END * 100) FROM t", f"SELECT SUM({PRICE} * 100) FROM t", 2074),
    (NAMED + "SELECT COUNT(*) FROM o WHERE price * 100 > 50", f"SELECT COUNT(*) FROM t WHERE {PRICE} * 100 > 50", 2),
    (NAMED + "SELECT COUNT(*) FROM o WHERE paid = 1", f"SELECT COUNT(*) FROM t WHERE {PAID} = 1", 1),
    (f"SELECT COUNT(*) FROM t WHERE COALESCE({PAID}, 0) = 1", f"SELECT COUNT(*) FROM t WHERE {PAID} = 1", 1),
    (NAMED + "SELECT SUM(TRY_CAST(price AS BIGINT)) FROM o", f"SELECT SUM(TRY_CAST({PRICE} AS BIGINT)) FROM t", 19),
    (f"SELECT SUM(MOD({PRICE}, 2)) FROM t", f"SELECT SUM({PRICE} % 2) FROM t", 2.74),
]


def main():
    with Cluster("--servers", "1", "--ingesters", "1", "--threads", "2") as c:
        c.create("t", {"quantity": "long", "j": "json"})
        orders = [(3, 19.99, True), (100, 0.75, False)]
        c.load("t", [{"__time": "2024-03-01", "quantity": n, "j": {"price": price, "paid": paid}} for n, price, paid in orders])
        for query, control, right in CASES:
            is_right = lambda rows: rows[0][0] is not None and abs(rows[0][0] - right) < 1e-6
            status, reply = c.sql(control)
            need(status == 200 and is_right(reply["rows"]), f"the control {control} gave {reply}")
            status, reply = c.sql(query)
            need(status in (200, 400), f"{query} got {status} {reply}")
            promised(status == 400 or is_right(reply["rows"]), f"{query} gave {reply.get('rows')}, not {right}")


run(main)
