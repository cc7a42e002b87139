"""`ORDER BY` and `HAVING` apply a selected expression twice if they repeat it with `abs` for `ABS`, with quotes or brackets, or after a `*`.

It takes an alias with the name of one of its inputs. The same text is right, so the top rows or the kept groups depend on the spelling.
leads_timestamp_literal_changes_the_order meets the same comparison by another way.
Promise: SQ1 and SQ3 (docs/reference/sql.md): keywords and functions are not case-sensitive. docs/reference/compatibility.md: a `HAVING` that
spells out an aliased expression again "means that result column".
Cause: `order_by_places` in crates/sql/src/rewrite/output.rs and `AliasResolver` in clauses.rs compare syntax trees with their spelling,
and the first stops at a `*`.
Right: all spellings give the same rows.
"""
from _drivers_kit import ONE_OF_EACH
from _sql import control, right, shop
from harness import Cluster, run

SELECTED = "ABS(cost - 32)"


def nearest(check, c, key):
    check(c, f"SELECT id, {SELECTED} AS cost FROM orders ORDER BY {key} LIMIT 2", [[3, 2], [4, 8]])


def near(check, c, key):
    check(c, f"SELECT {SELECTED} AS cost FROM orders GROUP BY 1 HAVING {key} < 10", [[2], [8]])


def main():
    with Cluster(*ONE_OF_EACH) as c:
        shop(c)
        for ask in [nearest, near]:
            ask(control, c, SELECTED)
            for key in ["abs(cost - 32)", 'ABS("cost" - 32)', f"({SELECTED})"]:
                ask(right, c, key)
        joined = f"{SELECTED} AS cost FROM orders JOIN (SELECT id AS who FROM users) u ON who = user_id ORDER BY {SELECTED} LIMIT 1"
        control(c, f"SELECT u.who, {joined}", [[1, 2]])
        right(c, f"SELECT u.*, {joined}", [[1, 2]])


run(main)
