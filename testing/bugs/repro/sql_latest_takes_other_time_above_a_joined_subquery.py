"""`LATEST(cost)` still goes by the users' time if the join is in a `WITH` query of its own.

Promise: docs/reference/sql.md: above a join, it takes the `__time` of the table of `x`, and is refused if a subquery leaves that out.
Cause: `refuse_hidden_time` in crates/sql/src/resolve/implied_time.rs compares the names of relations, and above the alias both have the same.
Right: the cost of the latest order, or a refusal.
"""
from _drivers_kit import ONE_OF_EACH
from _sql import ask, right, right_or_refused, shop
from harness import Cluster, need, run

JOINED = "(SELECT user_id, cost FROM orders) o JOIN users u ON u.id = user_id"


def main():
    with Cluster(*ONE_OF_EACH) as c:
        shop(c)
        need(*ask(c, f"SELECT LATEST(cost) FROM {JOINED}", [[50]], True))
        right_or_refused(c, f"WITH joined AS (SELECT * FROM {JOINED}) SELECT LATEST(cost) FROM joined", [[50]])
        c.rows(f"CREATE VIEW joined AS SELECT * FROM {JOINED}")
        for rows in "joined", f"(SELECT __time, cost + 0 AS cost FROM (SELECT * FROM {JOINED}))", "joined j JOIN users v ON v.id = j.id":
            right_or_refused(c, f"SELECT LATEST(cost) FROM {rows}", [[50]])
        right(c, "SELECT LATEST(country), LATEST_BY(cost, __time) FROM joined", [["US", 40]])
        # These choose their time, or have only one.
        right(c, "SELECT LATEST(country) FROM (SELECT o.__time, country FROM orders o JOIN users u ON u.id = user_id)", [["DE"]])
        right(c, "SELECT LATEST(n) FROM (SELECT * FROM (SELECT user_id, COUNT(*) AS n FROM orders GROUP BY 1) o JOIN users ON id = user_id)", [[3]])


run(main)
