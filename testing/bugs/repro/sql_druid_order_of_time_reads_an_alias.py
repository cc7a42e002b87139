"""On Druid's route, `SELECT TIMESTAMP_TO_MILLIS(TIME_FLOOR(__time, 'P1D')) AS __time ... GROUP BY TIME_FLOOR(__time, 'P1D')` is refused.

Promise: UP1, and docs/reference/compatibility.md: such a query is answered, in the order of time. 0.4.0 answers it.
Cause: `order_by_time` in crates/sql/src/rewrite/timeseries.rs copies the key into an `ORDER BY`, where `__time` means the output column.
Right: it gives the rows that it does with another alias.
"""
from itertools import product

from _drivers_kit import ONE_OF_EACH
from harness import Cluster, need, promised, run

BUCKET = "TIME_FLOOR(__time, 'P1D')"
SOURCES = ["t", "t AS e", "(SELECT * FROM t)", "t CROSS JOIN (VALUES (1), (2)) v(n)"]


def main():
    with Cluster(*ONE_OF_EACH) as c:
        c.create("t", {})
        c.load("t", [{"__time": f"2026-{day}"} for day in ("01-31", "02-01", "02-01", "03-15")])
        for source, shown in product(SOURCES, [BUCKET, f"TIMESTAMP_TO_MILLIS({BUCKET})", f"TIME_FORMAT({BUCKET}, 'dd.MM')"]):
            queries = [f"SELECT {shown} AS {alias}, COUNT(*) FROM {source} GROUP BY {BUCKET}" for alias in ("d", "__time")]
            wanted, given = (c.call("/druid/v2/sql", {"query": it, "resultFormat": "array"}) for it in queries)
            need(wanted[0] == 200, f"the control gave {wanted}")
            promised(given[0] == 200 and given[1] == wanted[1], f"{queries[1]} gave {given}")


run(main)
