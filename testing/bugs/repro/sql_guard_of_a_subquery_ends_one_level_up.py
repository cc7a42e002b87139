"""A condition on a cast fails on a row that a subquery has left out, if the cast is in a further subquery between the two.

So does one in `HAVING` above an `EXCEPT`, and one directly above an `UNNEST` that drops the row.
Promise: docs/reference/sql.md: "A subquery or a view guards the conditions on its rows in the same way."
Cause: `stop_above_subquery` in crates/sql/src/optimizer/guards.rs sees only a filter that is directly above the subquery when the rule
comes to it. One that has just passed a projection or an aggregate seems to go on unseen. `drops_rows_late` also overlooks a bare `UNNEST`.
Right: the queries answer.
"""
from _drivers_kit import ONE_OF_EACH
from _sql import control, right
from harness import Cluster, run

NUMBERS = "WITH numbers AS (SELECT v FROM settings JOIN numeric_kinds USING (k))"


def main():
    with Cluster(*ONE_OF_EACH) as c:
        c.create("settings", {"k": "string", "v": "string"})
        c.load("settings", [{"__time": "2026-01-01", "k": k, "v": v} for k, v in ["n5", "n7", "sx"]])
        c.create("numeric_kinds", {"k": "string"})
        c.load("numeric_kinds", [{"__time": "2026-01-01", "k": "n"}])
        control(c, f"{NUMBERS} SELECT v FROM numbers WHERE CAST(v AS BIGINT) > 5", [["7"]])
        right(c, f"{NUMBERS}, typed AS (SELECT CAST(v AS BIGINT) AS n FROM numbers) SELECT n FROM typed WHERE n > 5", [[7]])
        right(c, "SELECT v FROM (SELECT v FROM settings EXCEPT SELECT 'x') z GROUP BY v HAVING CAST(v AS BIGINT) > 5", [["7"]])
        right(c, "SELECT v FROM (SELECT v FROM settings, UNNEST(CASE WHEN k = 'n' THEN ARRAY[1] END) u(x)) z WHERE CAST(v AS BIGINT) > 5", [["7"]])
        for rows in "settings JOIN numeric_kinds USING (k)", "settings WHERE k IN (SELECT k FROM numeric_kinds)":
            right(c, f"SELECT n FROM (SELECT CAST(v AS BIGINT) AS n FROM {rows}) z WHERE n > 5", [[7]])
            right(c, f"SELECT n FROM (SELECT CAST(v AS BIGINT) AS n FROM {rows}) z JOIN (VALUES (7), (8)) w(m) ON n = m WHERE m = 7", [[7]])
            right(c, f"SELECT v FROM {rows} GROUP BY v HAVING CAST(v AS BIGINT) > 5 AND v <> '9' AND COUNT(*) > 0", [["7"]])
            right(c, f"SELECT CAST(v AS BIGINT) AS n FROM {rows} GROUP BY 1 HAVING n > 5", [[7]])


run(main)
