"""Above a join, `LATEST(x)` and `EARLIEST(x)` go by the other table's `__time` if `x` comes from a subquery that does not select its own.

Promise: SQ19 (docs/reference/sql.md), and Baton's own message: they "go by the __time of the one table that their value comes from".
Cause: `qualify` in crates/sql/src/resolve/implied_time.rs checks nothing if the join has only one column `__time`, whoever it belongs to.
Right: the query is refused, as it is without the join, or it goes by the orders' time.
"""
from _drivers_kit import ONE_OF_EACH
from _sql import control, right_or_refused, shop
from harness import Cluster, run


def first_and_last(columns):
    return f"WITH o AS (SELECT {columns} FROM orders) SELECT EARLIEST(cost), LATEST(cost) FROM o JOIN users u ON u.id = o.user_id"


def main():
    with Cluster(*ONE_OF_EACH) as c:
        shop(c)
        control(c, first_and_last("__time, user_id, cost"), [[10, 50]])
        right_or_refused(c, first_and_last("user_id, cost"), [[10, 50]])


run(main)
