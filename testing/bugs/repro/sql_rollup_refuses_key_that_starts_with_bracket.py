"""`GROUP BY ROLLUP((__time AT TIME ZONE 'Asia/Tokyo')::date, k)` and `CUBE((n / 10) * 10)` are syntax errors.

Promise: docs/reference/sql.md: a query may use `ROLLUP`, `CUBE` and `GROUPING SETS`, and all other syntax is refused by name.
Cause: the parser takes a bracket at the start of such a key for a list of keys, and then expects a comma or the end.
Right: the query is answered, as in PostgreSQL.
"""
from _drivers_kit import ONE_OF_EACH
from _sql import control, right
from harness import Cluster, run


def main():
    with Cluster(*ONE_OF_EACH) as c:
        c.create("t", {"n": "long"})
        c.load("t", [{"__time": "2026-01-01T20:00:00Z", "n": 13}])
        for key, value in [("(__time AT TIME ZONE 'Asia/Tokyo')::date", "2026-01-02"), ("(n / 10) * 10", 10)]:
            for form in ["ROLLUP", "CUBE"]:
                control(c, f"SELECT {key}, COUNT(*) FROM t GROUP BY {form}(({key}))", [[value, 1], [None, 1]])
                right(c, f"SELECT {key}, COUNT(*) FROM t GROUP BY {form}({key})", [[value, 1], [None, 1]])


run(main)
