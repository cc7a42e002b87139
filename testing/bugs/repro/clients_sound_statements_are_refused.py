"""Five sound statements are refused, each beside a like one that works.

Promise: SQ1 (docs/reference/sql.md) for the orders. VW5 (docs/reference/statements.md): "a long goes into a `double` if no digit is lost",
and a value of the column's type is taken.
Cause: DataFusion cannot sort by an input that an alias hides. `convert` in crates/api/src/statements/columns.rs goes by a long's size
alone, and takes an empty array for one of strings.
Right: all are carried out.
"""
from _drivers_kit import ONE_OF_EACH
from _sql import shop
from harness import Cluster, promised, run

CASES = [
    ("SELECT -cost AS {} FROM orders o ORDER BY o.cost", "refund", "cost"),
    ("SELECT id, cost * 2 AS {} FROM orders ORDER BY SUM(cost) OVER (PARTITION BY user_id)", "twice", "cost"),
    ("INSERT INTO t (__time, x) VALUES ('2026-01-01', {})", 10**15, 10**16),
    ("INSERT INTO t (__time, sizes) VALUES ('2026-01-01', ARRAY[{}])", "1", ""),
    ("CREATE OR REPLACE VIEW named ({}) AS SELECT id, cost FROM orders", "a, b", "a"),
]


def main():
    with Cluster(*ONE_OF_EACH) as c:
        shop(c)
        c.create("t", {"x": "double", "sizes": "long[]"})
        for form, control, trigger in CASES:
            c.rows(form.format(control))
            status, reply = c.sql(form.format(trigger))
            promised(status == 200, f"{form.format(trigger)} got {status}: {reply.get('message')}")


run(main)
