"""A window with partitions but no order scrambles a list or a sorted subquery on the broker, and keeps their order in stages.

Promise: CA3: `partitioned` changes no answer. docs/reference/sql.md: a subquery's `ORDER BY` holds for the query around it.
Cause: DataFusion sorts the rows by their partitions, and its sort is not stable.
Right: each partition has its rows in the order in which they came.
"""
from _drivers_kit import ONE_OF_EACH
from _sql import START, control, right
from harness import Cluster, run

ROWS = 20_000
PLACES = "SELECT e, ROW_NUMBER() OVER (PARTITION BY id) AS place FROM t, UNNEST(ARRAY[k, id, 3]) u(e)"
STEPS = "SELECT id, LAG(id) OVER (PARTITION BY k) AS earlier FROM (SELECT * FROM t ORDER BY id)"


def main():
    with Cluster(*ONE_OF_EACH) as c:
        c.create("t", {"id": "long", "k": "long"})
        c.load("t", [{"__time": START + n, "id": n * 7919 % ROWS, "k": n % 7} for n in range(ROWS)])
        for check, partitioned in (control, True), (right, False):
            check(c, f"SELECT SUM(e) FROM ({PLACES}) WHERE place = 3", [[3 * ROWS]], partitioned=partitioned)
            right(c, f"SELECT COUNT(*) FROM ({STEPS}) WHERE earlier > id", [[0]], partitioned=partitioned)


run(main)
