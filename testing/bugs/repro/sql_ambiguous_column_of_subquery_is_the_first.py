"""A name that a subquery has twice silently means its first column, so a window of time over `SELECT *` of a join goes by the wrong table.

Every table has a `__time`, so every such subquery has two. Without the subquery, Baton refuses the name, as PostgreSQL does in both cases.
DuckDB takes the first, but no page of Baton's says so.
Promise: SQ1 (docs/reference/sql.md): what is not listed is refused. SQ19: `LATEST(x)` goes by the time of its row.
Cause: DataFusion renames the later columns under a subquery's alias, and `name_columns` in crates/sql/src/rewrite/output.rs does the like,
so `input` in crates/sql/src/resolve/input_names.rs sees only one.
Right: the ambiguous name is refused.
"""
from _drivers_kit import ONE_OF_EACH
from _sql import control, right_or_refused, shop
from harness import Cluster, need, run

JOIN = "users u JOIN orders o ON u.id = o.user_id"
SINCE = "__time >= '2023-11-15'"


def main():
    with Cluster(*ONE_OF_EACH) as c:
        shop(c)
        need(c.sql(f"SELECT SUM(cost) FROM {JOIN} WHERE {SINCE}")[0] == 400, "the name is not refused in the join itself")
        for check, columns in [(control, "o.*"), (right_or_refused, "*")]:
            check(c, f"WITH sales AS (SELECT {columns} FROM {JOIN}) SELECT SUM(cost) FROM sales WHERE {SINCE}", [[140]])
            check(c, f"WITH sales AS (SELECT {columns} FROM {JOIN}) SELECT LATEST(cost) FROM sales", [[50]])


run(main)
