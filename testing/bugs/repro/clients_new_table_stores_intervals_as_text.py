"""`CREATE TABLE AS` silently stores a difference of times as text, so the table's longest duration is 7 days and its shortest 10.

A dbt model gives other answers as a table than as a view, and the values look the same in both.
Promise: docs/reference/statements.md: "A new table has the query's columns". docs/reference/sql.md: "Intervals are compared, sorted and
aggregated as milliseconds".
Cause: a result's intervals have become strings before `of_result` in crates/api/src/statements/columns.rs chooses the columns' types.
Right: the statement is refused with the advice to cast the interval, or the table answers as the view does.
"""
from _drivers_kit import ONE_OF_EACH
from _sql import control, right_or_refused
from harness import Cluster, need, run

MODEL = "SELECT id, delivered - __time AS took FROM orders"


def ask(check, c, name):
    check(c, f"SELECT id FROM {name} ORDER BY took DESC LIMIT 1", [[12]])
    check(c, f"SELECT id FROM {name} WHERE took = (SELECT MIN(took) FROM {name})", [[2]])
    check(c, f"SELECT COUNT(*) FROM {name} WHERE took > '3 days'", [[3]])


def main():
    with Cluster(*ONE_OF_EACH) as c:
        c.create("orders", {"id": "long", "delivered": "timestamp"})
        c.load("orders", [{"__time": "2026-01-01", "id": days, "delivered": f"2026-01-{1 + days:02}"} for days in [2, 7, 10, 12]])
        c.rows(f"CREATE VIEW as_view AS {MODEL}")
        ask(control, c, "as_view")
        status, reply = c.sql(f"CREATE TABLE as_table AS {MODEL}")
        need(status in (200, 400), f"CREATE TABLE got {status} {reply}")
        if status == 200:
            ask(right_or_refused, c, "as_table")


run(main)
